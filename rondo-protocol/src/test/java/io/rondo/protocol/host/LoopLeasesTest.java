package io.rondo.protocol.host;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopLeasesTest {
    private final LoopLeases leases = new LoopLeases();

    @Test
    void firstLoopHoldsTheLeaseWhileItKeepsAsking() {
        assertThat(leases.acquireLease("a", 5, 0, 10)).isEqualTo(5);
        assertThat(leases.acquireLease("a", 5, 9, 10)).isEqualTo(5);
        assertThat(leases.acquireLease("b", 2, 18, 10)).isEqualTo(2);
        assertThat(leases.acquireLease("a", 2, 18, 10)).isEqualTo(5);
        assertThat(leases.acquireLease("a", 2, 19, 10)).isEqualTo(2);
    }
}
