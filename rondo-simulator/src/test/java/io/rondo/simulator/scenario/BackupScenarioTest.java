package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.backup.BackupChunk;
import io.rondo.protocol.backup.BackupRequest;
import io.rondo.protocol.backup.WriteBlocks;
import io.rondo.protocol.row.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Backups of range 0 from node 1, during which the journal grows by many times the history limit. */
class BackupScenarioTest {
    private static final int ROUND_COUNT = 20;

    private final Scenario scenario = Scenario.withThreeReplicas(3);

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
    void backupThatDoesNotFollowIsRefused() {
        Copy backup = new Copy(1);
        for (int round = 0; round < ROUND_COUNT; round++) {
            appendRows();
        }
        assertThat(backup.copyChunks(BackupRequest.FUTURE_POINT)).isEqualTo(BackupChunk.Status.UNAVAILABLE);
    }

    private void appendRows() {
        for (int index = 0; index < 3; index++) {
            scenario.awaitSuccess(scenario.append(1 + index, TOKEN_A, TOKEN_A2, TOKEN_B));
        }
        scenario.runFor(SECOND);
    }

    /** Starts with the range's rows, and applies the outcomes that it copies to them. */
    private final class Copy {
        final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        final long backupId;
        byte[] cursor = new byte[0];
        long boundMicros;

        Copy(long backupId) {
            this.backupId = backupId;
            assertThat(copyChunks(BackupRequest.NO_POINT)).isEqualTo(BackupChunk.Status.LAST);
        }

        BackupChunk.Status copyChunks(long pointMicros) {
            BackupChunk chunk;
            do {
                BackupRequest request = new BackupRequest(backupId, 0, pointMicros, cursor);
                List<BackupChunk> answers = new ArrayList<>();
                scenario.getLoop(1).execute(engine -> engine.getBackupSource().readChunk(request, answers::add));
                scenario.runUntil(() -> !answers.isEmpty());
                chunk = answers.getFirst();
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
