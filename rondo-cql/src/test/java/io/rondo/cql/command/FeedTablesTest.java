package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.index.IndexCommands;
import io.rondo.cql.row.Limits;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.execution.EngineEvaluator;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.row.Change;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changes that a request publishes, in the engine's workspace. */
final class FeedTablesTest {
    private static final int INDEXED_WRITE_TAG = 30;
    private static final int ROW_BYTES = 4_000_000;
    private static final int MAX_ROW_COUNT = Limits.MAX_PREVIOUS_ROW_BYTES / ROW_BYTES;
    private static final String DELETE_BY_COMPUTED_KEY =
            "DELETE FROM saves WHERE player = 1 AND slot = coalesce(head.oldest, %d);";

    private final TestSession session = new TestSession(
            "CREATE TABLE heads (player int PRIMARY KEY, oldest int)",
            "CREATE TABLE saves (player int, slot int, data blob, PRIMARY KEY (player, slot)) WITH cdc = true");
    private final EngineEvaluator evaluator = new EngineEvaluator();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void deletionByComputedKeyPublishesEachChangeOnce(boolean isUpgradeComplete) {
        session.setFeatureLevel(isUpgradeComplete ? FeatureLevel.LATEST : FeatureLevel.PREVIOUS);
        insertRows(4, 1);
        runTransaction(DELETE_BY_COMPUTED_KEY, 3);
        assertThat(evaluator.takeChanges()).hasSize(3).allMatch(change -> change.previousValue() != null);
    }

    @Test
    void deletionOfRelease07PublishesEachChangeOnce() {
        insertRows(4, 1);
        session.getDatabase().execute(createCommandOfRelease07(3));
        assertThat(evaluator.takeChanges()).hasSize(3).allMatch(change -> change.previousValue() != null);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                DELETE_BY_COMPUTED_KEY,
                "DELETE FROM saves WHERE player = 1 AND slot = %d;",
                "DELETE data FROM saves WHERE player = 1 AND slot = %d;"
            })
    void previousRowsHaveALimit(String statement) {
        insertRows(MAX_ROW_COUNT + 2, ROW_BYTES);
        assertThatThrownBy(() -> runTransaction(statement, MAX_ROW_COUNT + 1))
                .hasMessageContaining("limit of " + Limits.MAX_PREVIOUS_ROW_BYTES);
        assertThat(evaluator.takeChanges()).isEmpty();

        runTransaction(statement, MAX_ROW_COUNT);
        assertThat(evaluator.takeChanges())
                .hasSize(MAX_ROW_COUNT)
                .allMatch(change -> change.previousValue().length > ROW_BYTES);
    }

    /** The command that a node of release 0.7.0 repeats at each start, until its heap is exhausted. */
    @Test
    void oversizedDeletionOfRelease07AppliesWithinTheLimit() {
        int rowCount = 2 * MAX_ROW_COUNT;
        insertRows(rowCount, ROW_BYTES);
        session.getDatabase().execute(wrapForIndexes(createCommandOfRelease07(rowCount)));

        assertThat(session.run("SELECT slot FROM saves")).isEmpty();
        List<Change> changes = evaluator.takeChanges();
        assertThat(changes).hasSize(rowCount);
        assertThat(changes.stream().mapToLong(Change::countBytes).sum())
                .isLessThan(Limits.MAX_PREVIOUS_ROW_BYTES + ROW_BYTES);
        assertThat(evaluator.getOnDemandBytes()).isLessThan(Limits.MAX_PREVIOUS_ROW_BYTES + 2 * ROW_BYTES);
    }

    @Test
    void rowAfterADeletedRangeHasNoPreviousValue() {
        insertRows(1, 1);
        runTransaction("DELETE FROM saves WHERE player = 1; INSERT INTO saves (player, slot) VALUES (1, %d);", 1);
        assertThat(evaluator.takeChanges()).hasSize(2).allMatch(change -> change.previousValue() == null);
    }

    private void insertRows(int rowCount, int byteCount) {
        for (int slot = 0; slot < rowCount; slot++) {
            session.run(
                    "INSERT INTO saves (player, slot, data) VALUES (1, ?, ?)", Values.ofInt(slot), new byte[byteCount]);
        }
        session.getDatabase().setEvaluator(evaluator);
    }

    private void runTransaction(String statement, int statementCount) {
        session.runWithPayload(createTransaction(statement, statementCount), session.createRequestId());
    }

    private static String createTransaction(String statement, int statementCount) {
        return "BEGIN TRANSACTION LET head = (SELECT oldest FROM heads WHERE player = 1); "
                + IntStream.range(0, statementCount)
                        .mapToObj(statement::formatted)
                        .collect(Collectors.joining(" "))
                + " COMMIT TRANSACTION";
    }

    /** The command of release 0.7.0 for {@code statementCount} of {@link #DELETE_BY_COMPUTED_KEY}, which has no located rows. */
    private Command createCommandOfRelease07(int statementCount) {
        session.setFeatureLevel(FeatureLevel.PREVIOUS);
        session.getDatabase().dropNextCommand();
        assertThatThrownBy(() -> session.run(createTransaction(DELETE_BY_COMPUTED_KEY, statementCount)))
                .hasMessageContaining("timed out");
        WriteCommand command =
                (WriteCommand) session.getDatabase().getCommands().getLast();
        WriteProgram program = command.getProgram();
        Operand condition = program.logic().branches().getFirst().condition();
        return WriteCommand.createUnencoded(
                command.getTokens(),
                new WriteProgram(
                        program.rows().subList(0, 1),
                        List.of(),
                        program.mutations().stream()
                                .filter(Mutation.Delete.class::isInstance)
                                .toList(),
                        program.returnedColumnIds(),
                        false,
                        ReadCommand.EMPTY,
                        null,
                        null,
                        new ProgramLogic(1, List.of(new ProgramLogic.Branch(condition, statementCount)), List.of()),
                        program.epilogue()),
                Command.ANY_SCHEMA_VERSION);
    }

    /** The command of a table with indexes, which holds the changes back. It names no index, key or slice. */
    private static Command wrapForIndexes(Command write) {
        ByteWriter writer = new ByteWriter().writeByte(INDEXED_WRITE_TAG).writeBytes(write.encode());
        writer.writeVarint(0).writeVarint(0).writeBoolean(false).writeVarint(0);
        return IndexCommands.extendDecoder(Commands::decode).decode(writer.toArray());
    }
}
