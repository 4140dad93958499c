package io.rondo.cql.request;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.OverloadedException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkingMemoryTest {
    private static final long MIB = 1 << 20;

    private final WorkingMemory memory = new WorkingMemory(512 * MIB);

    @Test
    void largeRequestExcludesOtherLargeOnesUntilItEnds() {
        memory.resizeShare(0, 100 * MIB);
        memory.resizeShare(0, MIB);
        memory.resizeShare(100 * MIB, 200 * MIB);

        assertThatThrownBy(() -> memory.resizeShare(MIB, 2 * MIB)).isInstanceOf(OverloadedException.class);
        assertThatThrownBy(() -> memory.resizeShare(200 * MIB, 257 * MIB))
                .hasMessageContaining("half of this node's heap");

        memory.resizeShare(200 * MIB, 0);
        memory.resizeShare(MIB, 200 * MIB);
    }

    @Test
    void smallRequestsAreBoundedTogether() {
        IntStream.range(0, 64).forEach(_ -> memory.resizeShare(0, MIB));

        assertThatThrownBy(() -> memory.resizeShare(0, 1)).isInstanceOf(OverloadedException.class);
    }
}
