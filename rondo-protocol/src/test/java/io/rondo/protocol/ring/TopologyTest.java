package io.rondo.protocol.ring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TopologyTest {
    private static final Placement STABLE = Placement.createStable(1, NodeSet.of(1, 2, 3));

    @Test
    void twoOfThreeReplicasIntersectEveryMajority() {
        Topology topology = new Topology(1, new Ranges(2), List.of(STABLE, STABLE, STABLE));
        assertThat(topology.intersectsEveryMajority(NodeSet.of(1, 3)::contains)).isTrue();
        assertThat(topology.intersectsEveryMajority(NodeSet.of(1, 4)::contains)).isFalse();
    }

    @Test
    void majorityOfEveryRangeIncludesBothSetsOfAJointPhase() {
        Placement joint = new Placement(2, Placement.Phase.JOINT, STABLE.source(), NodeSet.of(2, 3, 4));
        Topology topology = new Topology(2, new Ranges(2), List.of(STABLE, joint, STABLE));

        assertThat(topology.hasMajorityOfEveryRange(NodeSet.of(1, 2)::contains)).isFalse();
        assertThat(topology.hasMajorityOfEveryRange(NodeSet.of(2, 3)::contains)).isTrue();
    }

    @Test
    void targetSetOfAMoveMustBeIntersectedToo() {
        Placement joint = new Placement(2, Placement.Phase.JOINT, STABLE.source(), NodeSet.of(2, 3, 4));
        Topology topology = new Topology(2, new Ranges(2), List.of(STABLE, joint, STABLE));
        assertThat(topology.intersectsEveryMajority(NodeSet.of(1, 2)::contains)).isFalse();
        assertThat(topology.intersectsEveryMajority(NodeSet.of(2, 3)::contains)).isTrue();
    }
}
