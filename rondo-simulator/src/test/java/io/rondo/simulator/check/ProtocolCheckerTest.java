package io.rondo.simulator.check;

import static io.rondo.simulator.Violations.assertViolation;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.ring.Loss;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Bound;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Effect;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TxnId;
import io.rondo.simulator.core.EventQueue;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.Trace;
import io.rondo.simulator.workload.TestRows;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that each protocol invariant can fail. */
class ProtocolCheckerTest {
    private static final long TOKEN = 7;
    private static final Ranges RANGES = new Ranges(2);
    private static final TxnId FIRST = TxnId.create(10, 1, 1, 1, 1);
    private static final TxnId SECOND = TxnId.create(20, 2, 1, 1, 1);
    private static final Dependencies ON_FIRST = new Dependencies(Timestamp.ZERO, List.of(FIRST));

    private final ProtocolChecker checker = new ProtocolChecker(RANGES, new Trace(new EventQueue(), List.of(), null));

    @Test
    void acceptsCorrectSchedule() {
        commit(SECOND, 20, ON_FIRST);
        commit(FIRST, 10, Dependencies.NONE);
        commit(SECOND, 20, new Dependencies(FIRST.toTimestamp(10), List.of()));
        execute(FIRST, Timestamp.ZERO, 1);
        assertThat(checker.findUnexecuted()).isEqualTo(SECOND);
        execute(SECOND, FIRST.toTimestamp(10), 2);
        execute(SECOND, Timestamp.createBound(15), 2);
        checker.checkCompleteness(RANGES.getRange(TOKEN), Bound.of(30), 1);
        assertThat(checker.findUnexecuted()).isNull();
    }

    @Test
    void rejectsSecondDecision() {
        commit(FIRST, 10, Dependencies.NONE);
        assertViolation(Invariant.AGREEMENT, () -> commit(FIRST, 11, Dependencies.NONE));
        assertViolation(Invariant.AGREEMENT, () -> checker.checkInvalidation(FIRST, new long[] {TOKEN}));
        checker.checkInvalidation(SECOND, new long[] {TOKEN});
        assertViolation(Invariant.AGREEMENT, () -> commit(SECOND, 20, ON_FIRST));
    }

    @Test
    void acceptsOnlyADropAfterALostInvalidation() {
        checker.checkInvalidation(FIRST, new long[] {TOKEN});
        BitSet forcedRanges = new BitSet();
        forcedRanges.set(RANGES.getRange(TOKEN));
        checker.acceptLoss(new Loss(2, 15, NodeSet.of(1, 2), forcedRanges));
        commit(FIRST, 10, Dependencies.NONE);

        assertViolation(Invariant.AGREEMENT, () -> execute(FIRST, Timestamp.ZERO, 1));
        checker.checkExecution(FIRST, List.of(), List.of());
    }

    @Test
    void rejectsACommitAfterAnInvalidationThatFollowsTheLoss() {
        BitSet forcedRanges = new BitSet();
        forcedRanges.set(RANGES.getRange(TOKEN));
        checker.acceptLoss(new Loss(2, 15, NodeSet.of(1, 2), forcedRanges));
        checker.checkInvalidation(FIRST, new long[] {TOKEN});

        assertViolation(Invariant.AGREEMENT, () -> commit(FIRST, 10, Dependencies.NONE));
    }

    @Test
    void rejectsReusedTransactionId() {
        checker.checkProposal(FIRST, new long[] {TOKEN});
        assertViolation(Invariant.AGREEMENT, () -> checker.checkProposal(FIRST, new long[] {TOKEN}));
    }

    @Test
    void rejectsMissingDependency() {
        commit(FIRST, 10, Dependencies.NONE);
        assertViolation(Invariant.VISIBILITY, () -> commit(SECOND, 20, Dependencies.NONE));
    }

    @Test
    void rejectsLateCommitThatDependenciesMiss() {
        commit(SECOND, 20, Dependencies.NONE);
        assertViolation(Invariant.VISIBILITY, () -> commit(FIRST, 10, Dependencies.NONE));
    }

    @Test
    void rejectsExecutionThatSkipsPredecessor() {
        commit(FIRST, 10, Dependencies.NONE);
        commit(SECOND, 20, ON_FIRST);
        assertViolation(Invariant.ORDER, () -> execute(SECOND, Timestamp.ZERO, 1));
    }

    @Test
    void rejectsCommitBelowExecution() {
        commit(SECOND, 20, ON_FIRST);
        execute(SECOND, Timestamp.ZERO, 1);
        assertViolation(Invariant.ORDER, () -> commit(FIRST, 10, Dependencies.NONE));
    }

    @Test
    void rejectsSecondApply() {
        commit(FIRST, 10, Dependencies.NONE);
        Effect effect = execute(FIRST, Timestamp.ZERO, 1);
        checker.checkApply("n1", FIRST, FIRST.toTimestamp(10), effect);
        checker.checkApply("n2", FIRST, FIRST.toTimestamp(10), effect);
        assertViolation(Invariant.ORDER, () -> checker.checkApply("n1", FIRST, FIRST.toTimestamp(10), effect));
    }

    @Test
    void rejectsDifferentExecutions() {
        commit(FIRST, 10, Dependencies.NONE);
        Effect effect = execute(FIRST, Timestamp.ZERO, 1);
        assertViolation(Invariant.EQUAL_EXECUTIONS, () -> execute(FIRST, Timestamp.ZERO, 2));
        assertViolation(Invariant.EQUAL_EXECUTIONS, () -> checker.checkExecution(FIRST, List.of(effect), List.of()));
    }

    @Test
    void rejectsCommitBelowCompleteness() {
        checker.checkCompleteness(RANGES.getRange(TOKEN), Bound.of(15), 1);
        assertViolation(Invariant.COMPLETENESS, () -> commit(FIRST, 10, Dependencies.NONE));
    }

    @Test
    void rejectsCommitThatWasProposedBelowCompleteness() {
        checker.checkCompleteness(RANGES.getRange(TOKEN), Bound.of(15), 1);
        assertViolation(Invariant.COMPLETENESS, () -> commit(FIRST, 30, Dependencies.NONE));
    }

    @Test
    void rejectsCommitInDrainedEpoch() {
        checker.checkCompleteness(RANGES.getRange(TOKEN), Bound.of(0), 2);
        assertViolation(Invariant.COMPLETENESS, () -> commit(FIRST, 10, Dependencies.NONE));
    }

    @Test
    void rejectsCompletenessAboveUnexecutedCommit() {
        commit(FIRST, 10, Dependencies.NONE);
        assertViolation(
                Invariant.COMPLETENESS, () -> checker.checkCompleteness(RANGES.getRange(TOKEN), Bound.of(15), 1));
    }

    private void commit(TxnId id, long micros, Dependencies dependencies) {
        checker.checkCommit(id, id.toTimestamp(micros), new long[] {TOKEN}, List.of(dependencies));
    }

    private Effect execute(TxnId id, Timestamp predecessor, int value) {
        Effect effect = new Effect(
                TOKEN, predecessor, List.of(new Write.Put(TestRows.getKey(TOKEN, 1), new byte[] {(byte) value})));
        checker.checkExecution(id, List.of(effect), List.of(new byte[4]));
        return effect;
    }
}
