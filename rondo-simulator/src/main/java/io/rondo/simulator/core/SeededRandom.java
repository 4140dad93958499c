package io.rondo.simulator.core;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The only source of randomness in a run. */
public final class SeededRandom implements RandomGenerator {
    private final SplittableRandom generator;

    public SeededRandom(long seed) {
        this.generator = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return generator.nextLong();
    }

    /** An independent generator, so that the draws of one component do not shift those of another. */
    public SeededRandom split() {
        return new SeededRandom(nextLong());
    }

    public boolean nextChance(double probability) {
        return probability > 0 && nextDouble() < probability;
    }

    /** A value from {@code min} to {@code max}, both positive, in which every order of magnitude is equally likely. */
    public long nextLogUniform(long min, long max) {
        return Math.clamp((long) (min * StrictMath.pow((max + 1.0) / min, nextDouble())), min, max);
    }

    /** A delay from half to one and a half times {@code meanMicros}. */
    public long nextAround(long meanMicros) {
        return meanMicros / 2 + nextLong(meanMicros + 1);
    }

    public <T> T choose(List<T> elements) {
        return elements.get(nextInt(elements.size()));
    }
}
