package io.rondo.protocol.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeysTest {
    @Test
    void orderIsThatOfUnsignedBytes() {
        Random random = new Random(1);
        for (int round = 0; round < 20_000; round++) {
            byte[] first = new byte[random.nextInt(28)];
            random.nextBytes(first);
            byte[] second = Arrays.copyOf(first, random.nextBoolean() ? first.length : random.nextInt(28));
            if (second.length > 0 && random.nextBoolean()) {
                second[random.nextInt(second.length)] = (byte) random.nextInt();
            }
            assertThat(Integer.signum(Keys.ORDER.compare(first, second)))
                    .isEqualTo(Integer.signum(Arrays.compareUnsigned(first, second)));
        }
    }
}
