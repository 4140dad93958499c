package io.rondo.cql.differential;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded random choices. */
final class Chooser {
    private final SplittableRandom random;

    Chooser(long seed) {
        random = new SplittableRandom(seed);
    }

    boolean isChosen(int percent) {
        return random.nextInt(100) < percent;
    }

    /** A number from {@code min} to {@code max}, inclusive. */
    int pickCount(int min, int max) {
        return random.nextInt(min, max + 1);
    }

    <T> T pick(List<T> options) {
        return options.get(random.nextInt(options.size()));
    }

    /** Up to {@code count} distinct options, in random order. */
    <T> List<T> pickDistinct(List<T> options, int count) {
        List<T> shuffled = new ArrayList<>(options);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }
}
