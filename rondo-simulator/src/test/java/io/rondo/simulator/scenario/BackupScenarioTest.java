package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.involving;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.backup.BackupChunk;
import io.rondo.protocol.backup.BackupPoints;
import io.rondo.protocol.backup.BackupRequest;
import io.rondo.protocol.backup.HoldReport;
import io.rondo.protocol.backup.VoteHold;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.message.Vote;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.row.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backups of range 0, on the nodes 1 to 3, and of range 1. */
class BackupScenarioTest {
    private static final int ROUND_COUNT = 20;

    private static final long HOLD_ID = 7;

    private Scenario scenario = Scenario.withThreeReplicas(3);

    @Test
    void backupThatFollowsTheOutcomesOutlastsTheHistoryLimit() {
        Copy backup = new Copy(1);
        for (int round = 0; round < ROUND_COUNT; round++) {
            appendRows();
            assertThat(backup.copyChunks(BackupRequest.FUTURE_POINT)).isEqualTo(BackupChunk.Status.PENDING);
        }
        scenario.awaitSuccess(scenario.append(2, TOKEN_A));
        scenario.runFor(MILLISECOND);
        Copy expected = new Copy(2);
        long pointMicros = expected.boundMicros;
        scenario.runFor(MILLISECOND);
        scenario.awaitSuccess(scenario.append(2, TOKEN_A));
        while (backup.copyChunks(pointMicros) == BackupChunk.Status.PENDING) {
            scenario.runFor(SECOND);
        }
        assertThat(backup.rows.keySet().toArray())
                .isNotEmpty()
                .isEqualTo(expected.rows.keySet().toArray());
        assertThat(backup.rows.values().toArray())
                .isEqualTo(expected.rows.values().toArray());
    }

    @Test
    void outcomesContinueAtAPinnedReplicaAfterTheirSourceHasLagged() {
        appendRows();
        fetchChunk(2, new BackupRequest(1, 0, BackupRequest.PIN_ONLY, new byte[0]));
        Copy backup = new Copy(1);
        var _ = scenario.block(involving(1));
        scenario.awaitSuccess(scenario.append(2, TOKEN_A));
        scenario.runFor(10 * SECOND);
        scenario.healNetwork();
        scenario.runFor(10 * SECOND);
        assertThat(fetchChunk(1, new BackupRequest(1, 0, BackupRequest.FUTURE_POINT, backup.portableCursor))
                        .status())
                .isEqualTo(BackupChunk.Status.UNAVAILABLE);
        fetchChunk(3, new BackupRequest(1, 0, BackupRequest.PIN_ONLY, new byte[0]));
        assertThat(fetchChunk(3, new BackupRequest(1, 0, BackupRequest.FUTURE_POINT, backup.portableCursor))
                        .status())
                .as("status at a replica that was pinned after it had trimmed its history")
                .isEqualTo(BackupChunk.Status.UNAVAILABLE);

        backup.nodeId = 2;
        backup.cursor = backup.portableCursor;

        assertThat(backup.copyChunks(BackupRequest.FUTURE_POINT)).isEqualTo(BackupChunk.Status.PENDING);
        assertThat(backup.rows.values().toArray())
                .isEqualTo(new Copy(2).rows.values().toArray());
    }

    @Test
    void backupThatIsSecondsBehindOutlastsTheHistoryLimit() {
        Copy backup = new Copy(1);
        for (int index = 0; index < 3 * ROUND_COUNT; index++) {
            scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_A2, TOKEN_B));
            scenario.runFor(100 * MILLISECOND);
        }
        assertThat(backup.copyChunks(BackupRequest.FUTURE_POINT)).isEqualTo(BackupChunk.Status.PENDING);
    }

    @Test
    void backupThatDoesNotFollowIsRefused() {
        Copy backup = new Copy(1);
        for (int round = 0; round < ROUND_COUNT; round++) {
            appendRows();
        }
        assertThat(backup.copyChunks(BackupRequest.FUTURE_POINT)).isEqualTo(BackupChunk.Status.UNAVAILABLE);
    }

    /** Nodes 3 and 6 never get the hold. An offset of a minute gives the two ranges different points. */
    @ParameterizedTest
    @CsvSource({"4, 1", "6, 1", "4, 60", "6, 60"})
    void backupExcludesWriteThatStartsAfterAnExcludedOne(int coordinatorId, int offsetSeconds) {
        startWithFastClocksOnRangeZero(offsetSeconds * SECOND);
        List<Copy> copies = List.of(new Copy(1, 1, 0), new Copy(1, 4, 1));
        long[] pointMicros = choosePoints(1, 2, 4, 5).orElseThrow();
        assertThat(pointMicros[0] == pointMicros[1]).isEqualTo(offsetSeconds == 1);

        assertThat(finishHolds(pointMicros, 1, 2)).containsOnly(true);
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        var laterWrite = scenario.append(coordinatorId, TOKEN_B);
        scenario.runFor(20 * MILLISECOND);
        assertThat(finishHolds(pointMicros, 4, 5)).containsOnly(true);
        scenario.awaitSuccess(laterWrite);

        for (Copy copy : copies) {
            Object[] expectedValues = copy.rows.values().toArray();
            while (copy.copyChunks(pointMicros[copy.range]) == BackupChunk.Status.PENDING) {
                scenario.runFor(SECOND);
            }
            assertThat(copy.copyChunks(pointMicros[copy.range])).isEqualTo(BackupChunk.Status.LAST);
            assertThat(copy.rows.values().toArray())
                    .as("rows of range %d", copy.range)
                    .isNotEmpty()
                    .isEqualTo(expectedValues);
        }
        scenario.finish();
    }

    @Test
    void expiredHoldResumesWritesAndIsNotConfirmed() {
        long[] pointMicros = choosePoints(1, 2, 3).orElseThrow();
        var write = scenario.append(1, TOKEN_A);
        scenario.runFor(VoteHold.TIMEOUT_MICROS / 2);
        assertThat(write.isAnswered()).isFalse();
        scenario.awaitSuccess(write);
        assertThat(finishHolds(pointMicros, 1, 2, 3)).containsOnly(false);
        scenario.finish();
    }

    @Test
    void holdIsNotConfirmedAfterRestartOrForDistantPoint() {
        scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));
        long[] pointMicros = choosePoints(1, 2, 3).orElseThrow();
        scenario.restart(1);
        assertThat(finishHolds(pointMicros, 1, 2)).containsExactly(false, true);
        assertThat(finishHolds(new long[] {pointMicros[0], pointMicros[1] + 60 * SECOND}, 3))
                .containsOnly(false);
        scenario.finish();
    }

    @Test
    void undecidedTransactionBetweenDifferentPointsPreventsThem() {
        startWithFastClocksOnRangeZero(60 * SECOND);
        var _ = scenario.block(_ -> true);
        var _ = scenario.append(1, TOKEN_A, TOKEN_B);
        scenario.runFor(MILLISECOND);
        assertThat(choosePoints(1, 2, 4, 5)).isEmpty();
    }

    /** Only the anchor has voted, so the buyer's replicas could vote above their point, and the anchor's below theirs. */
    @Test
    void undecidedSliceBetweenDifferentPointsPreventsThem() {
        scenario = SliceScenarioTest.startDrop(NodeSet.of(4, 5, 6));
        scenario.getMachine(7).setClockOffsetMicros(60 * SECOND);
        var _ = scenario.block(Packets.sentTo(4, 5, 6));
        Interception votes = scenario.observe(
                packet -> packet.payload() instanceof Vote vote && vote.id().isSliced());
        var _ = scenario.append(7, TOKEN_A, TOKEN_B);
        scenario.runUntil(() -> votes.getPayloads().size() == 3);
        assertThat(choosePoints(1, 2, 4, 5)).isEmpty();
    }

    private void startWithFastClocksOnRangeZero(long offsetMicros) {
        scenario = new Scenario(6, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));
        List.of(1, 2, 3).forEach(nodeId -> scenario.getMachine(nodeId).setClockOffsetMicros(offsetMicros));
        scenario.awaitSuccess(scenario.append(1, TOKEN_A));
        scenario.awaitSuccess(scenario.append(4, TOKEN_B));
        scenario.runFor(MILLISECOND);
    }

    private Optional<long[]> choosePoints(int... nodeIds) {
        List<HoldReport> reports = new ArrayList<>();
        for (int nodeId : nodeIds) {
            scenario.getLoop(nodeId)
                    .execute(engine -> reports.add(
                            engine.getVoteHold().startHold(HOLD_ID, 0).orElseThrow()));
        }
        scenario.runUntil(() -> reports.size() == nodeIds.length);
        return BackupPoints.choosePoints(new long[2], reports);
    }

    private List<Boolean> finishHolds(long[] pointMicros, int... nodeIds) {
        List<Boolean> results = new ArrayList<>();
        for (int nodeId : nodeIds) {
            int expectedCount = results.size() + 1;
            scenario.getLoop(nodeId)
                    .execute(engine -> engine.getVoteHold().finishHold(HOLD_ID, pointMicros, results::add));
            scenario.runUntil(() -> results.size() == expectedCount);
        }
        return results;
    }

    private void appendRows() {
        for (int index = 0; index < 3; index++) {
            scenario.awaitSuccess(scenario.append(1 + index, TOKEN_A, TOKEN_A2, TOKEN_B));
        }
        scenario.runFor(SECOND);
    }

    private BackupChunk fetchChunk(int nodeId, BackupRequest request) {
        List<BackupChunk> answers = new ArrayList<>();
        scenario.getLoop(nodeId).execute(engine -> engine.getBackupSource().readChunk(request, answers::add));
        scenario.runUntil(() -> !answers.isEmpty());
        return answers.getFirst();
    }

    /** Starts with the range's rows, and applies the outcomes that it copies to them. */
    private final class Copy {
        final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        final long backupId;
        final int range;
        int nodeId;
        byte[] portableCursor = new byte[0];
        byte[] cursor = new byte[0];
        long boundMicros;

        Copy(long backupId) {
            this(backupId, 1, 0);
        }

        Copy(long backupId, int nodeId, int range) {
            this.nodeId = nodeId;
            this.range = range;
            this.backupId = backupId;
            assertThat(copyChunks(BackupRequest.NO_POINT)).isEqualTo(BackupChunk.Status.LAST);
        }

        BackupChunk.Status copyChunks(long pointMicros) {
            BackupChunk chunk;
            do {
                chunk = fetchChunk(nodeId, new BackupRequest(backupId, range, pointMicros, cursor));
                portableCursor = requireNonNullElse(chunk.portableCursor(), portableCursor);
                if (chunk.writes().length > 0) {
                    WriteBlocks.decode(chunk.writes()).forEach(write -> write.applyTo(rows));
                }
                cursor = chunk.cursor();
                boundMicros = chunk.boundMicros();
            } while (chunk.status() == BackupChunk.Status.MORE);
            return chunk.status();
        }
    }
}
