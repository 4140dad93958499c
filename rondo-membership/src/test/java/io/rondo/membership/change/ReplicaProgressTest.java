package io.rondo.membership.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.message.ControlMessage.ProgressReply;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.RangeStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaProgressTest {
    @Test
    void ignoresStatusFromOlderTopology() {
        ReplicaProgress progress = new ReplicaProgress(7);
        List<RangeStatus> statuses = List.of(new RangeStatus(0, true, true, 5, 0, 0));

        assertThat(progress.add(1, new ProgressReply(6, statuses))).isFalse();
        assertThat(progress.add(2, new ProgressReply(7, statuses))).isTrue();
        assertThat(progress.add(3, new ProgressReply(8, statuses))).isTrue();

        assertThat(progress.hasRows(0, 1)).isFalse();
        assertThat(progress.hasMajorityDrained(0, NodeSet.of(1, 2, 4), 5)).isFalse();
        assertThat(progress.hasMajorityDrained(0, NodeSet.of(1, 2, 3), 5)).isTrue();
        assertThat(progress.hasMajorityDrained(0, NodeSet.of(1, 2, 3, 4), 5)).isFalse();
        assertThat(progress.hasMajorityDrained(0, NodeSet.of(1, 2, 3), 6)).isFalse();
    }
}
