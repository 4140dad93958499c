package io.rondo.cql.horizon;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class HorizonTest {
    @Test
    void mergeKeepsEveryTimeAndTheLongestGap() {
        SplittableRandom random = new SplittableRandom(1);
        List<Long> times = new ArrayList<>();
        Horizon horizon = Horizon.EMPTY;
        for (int count = 0; count < 500; count++) {
            long millis = random.nextLong(10_000) + (random.nextBoolean() ? 1_000_000 : 0);
            long lastMillis = millis + random.nextLong(50);
            times.addAll(List.of(millis, lastMillis));
            horizon = Horizon.decode(
                    horizon.merge(Horizon.ofInterval(millis, lastMillis)).encode());
            assertThat(times).allMatch(horizon::contains);
        }

        assertThat(horizon.intervals()).hasSizeLessThanOrEqualTo(8);
        assertThat(List.of(10_050L, 999_999L, 1_010_050L)).noneMatch(horizon::contains);
    }
}
