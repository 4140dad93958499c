package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.state.NodeState;
import org.junit.jupiter.api.Test;

class SlowPlannerTest {
    private static final long PLANNING_MICROS = 7 * SECOND;

    @Test
    void plansAreComputedOffTheMembershipThread() {
        FakeCluster cluster = FakeCluster.start(4);
        cluster.addNodes(1, 3);
        cluster.nodes.forEach(node -> node.planningMicros = PLANNING_MICROS);

        cluster.events.runFor(PLANNING_MICROS);
        assertThat(cluster.getNewestState().getNode(5).state()).isEqualTo(NodeState.PENDING);
        cluster.waitUntil(20 * SECOND, () -> cluster.getNewestState().getNode(5).state() == NodeState.JOINING);
        long startMicros = cluster.events.getNowMicros();

        assertThat(cluster.request(cluster.getNode(1), (membership, callback) -> membership.decommission(4, callback))
                        .isAccepted())
                .isTrue();

        assertThat(cluster.events.getNowMicros() - startMicros).isBetween(PLANNING_MICROS, PLANNING_MICROS + SECOND);
        cluster.waitUntilStable();
    }
}
