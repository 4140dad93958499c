package io.rondo.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.txn.Timestamp;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrontierTableTest {
    @Test
    void equalsAMapWhileItGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        FrontierTable table = new FrontierTable();
        Map<Long, Timestamp> expected = new HashMap<>();
        for (int step = 0; step < 40_000; step++) {
            long token = random.nextLong(-300, 300);
            long micros = random.nextLong(1, 100);
            if (random.nextInt(100) < (step / 10_000 % 2 == 0 ? 80 : 1)) {
                Timestamp timestamp = new Timestamp(micros, random.nextLong(1, 4), step);
                table.raiseLastApplied(token, timestamp);
                expected.merge(token, timestamp, Timestamp::max);
            } else {
                table.evictThrough(token, micros);
                expected.computeIfPresent(token, (_, timestamp) -> timestamp.micros() <= micros ? null : timestamp);
            }
            long probedToken = random.nextLong(-300, 300);
            assertThat(table.getLastApplied(probedToken)).isEqualTo(expected.getOrDefault(probedToken, Timestamp.ZERO));
        }
    }
}
