package io.rondo.protocol.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.txn.Timestamp;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TokenTableTest {
    @Test
    void equalsAMapWhileItGrowsAndShrinks() {
        SplittableRandom random = new SplittableRandom(1);
        TokenTable table = new TokenTable();
        Map<Long, Timestamp> expected = new HashMap<>();
        Map<Long, TokenState> expectedStates = new HashMap<>();
        RangeState range = new RangeState(0);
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
            long stateToken = random.nextLong(-10, 10);
            if (expectedStates.remove(stateToken) != null) {
                table.removeState(stateToken);
            } else {
                expectedStates.put(stateToken, table.getOrCreateState(range, stateToken));
            }
            long probedToken = random.nextBoolean() ? random.nextLong(-10, 10) : random.nextLong(-300, 300);
            assertThat(table.findState(probedToken)).isSameAs(expectedStates.get(probedToken));
            assertThat(table.getLastApplied(probedToken)).isEqualTo(expected.getOrDefault(probedToken, Timestamp.ZERO));
        }
    }
}
