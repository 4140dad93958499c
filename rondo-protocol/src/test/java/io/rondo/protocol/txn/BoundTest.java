package io.rondo.protocol.txn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class BoundTest {
    private static final Bound WITH_EXCEPTION = Bound.of(30, Map.of(7L, 10L));

    @Test
    void comparesEveryToken() {
        assertThat(WITH_EXCEPTION.covers(Bound.of(10))).isTrue();
        assertThat(WITH_EXCEPTION.covers(Bound.of(11))).isFalse();
        assertThat(Bound.of(29).covers(WITH_EXCEPTION)).isFalse();
        assertThat(Bound.of(30).covers(Bound.of(0, Map.of(7L, 31L)))).isFalse();
    }

    @Test
    void maximumKeepsOnlyExceptionsThatDiffer() {
        assertThat(Bound.max(WITH_EXCEPTION, Bound.of(20))).isEqualTo(Bound.of(30, Map.of(7L, 20L)));
        assertThat(Bound.max(WITH_EXCEPTION, Bound.of(30, Map.of(8L, 10L)))).isEqualTo(Bound.of(30));
    }
}
