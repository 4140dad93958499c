package io.rondo.membership.register;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PatchTest {
    @Property
    void reproducesEditedValue(
            @ForAll long seed,
            @ForAll @IntRange(min = 1, max = 256) int alphabetSize,
            @ForAll @IntRange(max = 10) int editCount) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] base = createBytes(random, random.nextInt(3000), alphabetSize);
        byte[] result = base;
        for (int edit = 0; edit < editCount; edit++) {
            int start = random.nextInt(result.length + 1);
            int end = Math.min(result.length, start + random.nextInt(30));
            byte[] inserted = createBytes(random, random.nextInt(10), alphabetSize);
            result = ByteBuffer.allocate(result.length - (end - start) + inserted.length)
                    .put(result, 0, start)
                    .put(inserted)
                    .put(result, end, result.length - end)
                    .array();
        }

        byte[] patch = Patch.create(base, result);

        assertThat(Patch.apply(base, patch)).isEqualTo(result);
        if (alphabetSize > 16) {
            assertThat(patch.length).isLessThan(40 + 50 * editCount);
        }
    }

    @Test
    void rejectsOtherBaseAndTruncatedPatch() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] base = createBytes(random, 100, 256);
        byte[] patch = Patch.create(base, Arrays.copyOf(base, 110));

        assertThat(Patch.apply(createBytes(random, 100, 256), patch)).isNull();
        assertThat(Patch.apply(new byte[0], patch)).isNull();
        assertThat(Patch.apply(base, Arrays.copyOf(patch, patch.length - 5))).isNull();
    }

    private static byte[] createBytes(SplittableRandom random, int length, int alphabetSize) {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            bytes[index] = (byte) random.nextInt(alphabetSize);
        }
        return bytes;
    }
}
