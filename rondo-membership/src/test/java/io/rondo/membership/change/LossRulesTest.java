package io.rondo.membership.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.message.ControlMessage.SurveyReply;
import io.rondo.membership.state.LossReport.RangeLoss;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.RangeStatus;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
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

    private static SurveyReply createReply(boolean hasRows, long completeMicros) {
        return new SurveyReply(
                0, List.of(), List.of(new RangeStatus(0, hasRows, hasRows, 1, hasRows ? completeMicros : 0, 0)));
    }
}
