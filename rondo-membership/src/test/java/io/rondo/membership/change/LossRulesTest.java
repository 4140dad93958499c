package io.rondo.membership.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.message.ControlCodec;
import io.rondo.membership.message.ControlMessage.SurveyReply;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.LossReport.RangeLoss;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.RangeStatus;
import io.rondo.protocol.ring.Topology;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LossRulesTest {
    @ParameterizedTest
    @CsvSource({"true, true, 3", "true, false, 3", "false, true, 4", "false, false, 3"})
    void learnerSurvivesOnlyIfItHasTheOnlyWholeCopy(boolean replicaHasRows, boolean learnerHasRows, int expectedId) {
        StateEditor editor = new StateEditor(FakeCluster.start(4).getNewestState(), 0, 2);
        editor.setPlacement(0, new Placement(1, Placement.Phase.LEARNING, NodeSet.of(1, 2, 3), NodeSet.of(2, 3, 4)));

        List<RangeLoss> losses = new LossRules(editor.build(), NodeSet.of(1, 2), new BitSet())
                .selectSurvivors(Map.of(3, createReply(replicaHasRows, 10), 4, createReply(learnerHasRows, 20)));

        assertThat(losses).map(RangeLoss::survivorId).containsExactly(expectedId);
    }

    @Test
    void lastAppliedWriteDecidesBetweenEquallyCompleteReplicas() {
        StateEditor editor = new StateEditor(FakeCluster.start(5).getNewestState(), 0, 2);
        editor.setPlacement(0, Placement.createStable(1, NodeSet.of(1, 2, 3, 4, 5)));

        List<RangeLoss> losses = new LossRules(editor.build(), NodeSet.of(1, 2, 3), new BitSet())
                .selectSurvivors(Map.of(4, transmitReply(11), 5, transmitReply(12)));

        assertThat(losses)
                .filteredOn(loss -> loss.range() == 0)
                .map(RangeLoss::survivorId)
                .containsExactly(5);
    }

    @Test
    void cleanupEndsWithoutLossIfTheNewReplicasHaveMajority() {
        StateEditor setup = new StateEditor(FakeCluster.start(4).getNewestState(), 0, 2);
        setup.setPlacement(0, new Placement(2, Placement.Phase.CLEANUP, NodeSet.of(1, 2, 3), NodeSet.of(2, 3, 4)));
        LossRules rules = new LossRules(setup.build(), NodeSet.of(1, 2), new BitSet());
        StateEditor editor = new StateEditor(rules.state(), 0);

        rules.forceRanges(editor, rules.selectSurvivors(Map.of(3, createReply(true, 10), 4, createReply(true, 10))), 1);

        Topology topology = editor.build().topology();
        assertThat(topology.getPlacement(0)).isEqualTo(Placement.createStable(2, NodeSet.of(2, 3, 4)));
        assertThat(topology.findLoss(0)).isNull();
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void jointRangeWithLostTargetIsForcedIfTheStateMayBeStale(boolean isMetadataLost) {
        StateEditor editor = new StateEditor(FakeCluster.start(4).getNewestState(), 0, 2);
        NodeSet source = NodeSet.of(1, 2, 3);
        NodeSet target = NodeSet.of(2, 3, 4);
        editor.setPlacement(0, new Placement(2, Placement.Phase.JOINT, source, target));
        editor.setPlacement(
                editor.getBase().topology().ranges().getMetadataRange(),
                Placement.createStable(1, isMetadataLost ? target : source));

        assertThat(new LossRules(editor.build(), NodeSet.of(2, 4), new BitSet())
                        .findRanges()
                        .get(0))
                .isEqualTo(isMetadataLost);
    }

    private static SurveyReply transmitReply(long appliedBoundMicros) {
        SurveyReply reply =
                new SurveyReply(0, List.of(), List.of(new RangeStatus(0, true, true, 1, 10, 0, appliedBoundMicros)));
        return (SurveyReply)
                ControlCodec.decode(ControlCodec.encode(new Envelope(null, 1, new Address("host", 1), reply)))
                        .message();
    }

    private static SurveyReply createReply(boolean hasRows, long completeMicros) {
        return new SurveyReply(
                0, List.of(), List.of(new RangeStatus(0, hasRows, hasRows, 1, hasRows ? completeMicros : 0, 0)));
    }
}
