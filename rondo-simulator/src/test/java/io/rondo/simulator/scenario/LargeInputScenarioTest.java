package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Scenario.MAX_INPUT_BYTES;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.message.CommandRows;
import io.rondo.protocol.message.Rows;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.row.Row;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.Statement.Kind;
import io.rondo.simulator.workload.TestRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each row of token B, on nodes 4 to 6, holds half of {@code maxInputBytes}. Node 1 coordinates a batch that reads all. */
class LargeInputScenarioTest {
    private final Scenario scenario = new Scenario(6, NodeSet.of(1, 2, 3), NodeSet.of(4, 5, 6));

    @BeforeEach
    void writeLargeRows() {
        for (int rowIndex = 1; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
            scenario.awaitSuccess(scenario.submit(4, new Statement(Kind.PUT, TOKEN_B, rowIndex, MAX_INPUT_BYTES / 2)));
        }
    }

    @Test
    void batchAboveLimitGetsRowsOfOneCommandAtATime() {
        Interception replies = scenario.observe(ofType(Rows.class, CommandRows.class));
        submitBatch().forEach(scenario::awaitSuccess);
        assertThat(replies.getPayloads())
                .isNotEmpty()
                .map(message -> message instanceof CommandRows reply ? reply.rows() : (Rows) message)
                .allMatch(message -> Row.countBytes(message.rows()) <= MAX_INPUT_BYTES);
        scenario.finish();
    }

    @Test
    void replicasAndCoordinatorsRememberTheTokensOfLargeRows() {
        long[] tokens = {TOKEN_B};
        assertThat(scenario.getLoop(4).getLargeRowTokens().containsAny(tokens)).isTrue();
        assertThat(scenario.getLoop(1).getLargeRowTokens().containsAny(tokens)).isFalse();

        submitBatch().forEach(scenario::awaitSuccess);

        assertThat(scenario.getLoop(1).getLargeRowTokens().containsAny(tokens)).isTrue();
        assertThat(scenario.getLoop(1).getLargeRowTokens().containsAny(new long[] {TOKEN_A}))
                .isFalse();
    }

    @Test
    void tokensOfOneBatchShareTheLimit() {
        List<Long> tokens =
                LongStream.rangeClosed(TOKEN_B + 1, TOKEN_B + 4).boxed().toList();
        for (long token : tokens) {
            scenario.awaitSuccess(scenario.submit(4, new Statement(Kind.PUT, token, 1, MAX_INPUT_BYTES / 2)));
        }
        Interception replies = scenario.observe(ofType(Rows.class));
        tokens.stream()
                .map(token -> scenario.submit(1, Statement.createAppend(TOKEN_A), new Statement(Kind.GET, token, 1, 0)))
                .toList()
                .forEach(scenario::awaitSuccess);
        assertThat(replies.getPayloads().stream()
                        .mapToLong(message -> Row.countBytes(((Rows) message).rows()))
                        .sum())
                .isLessThanOrEqualTo(MAX_INPUT_BYTES);
        scenario.finish();
    }

    @Test
    void largeRowsAreNotHeldDuringTheVote() {
        scenario.awaitSuccess(scenario.submit(4, new Statement(Kind.PUT, TOKEN_B, 1, MAX_INPUT_BYTES / 10)));
        Interception replies = scenario.observe(ofType(Rows.class));
        scenario.awaitSuccess(
                scenario.submit(1, Statement.createAppend(TOKEN_A), new Statement(Kind.GET, TOKEN_B, 1, 0)));
        assertThat(replies.getPayloads()).isNotEmpty().allMatch(message -> ((Rows) message).isExact());
        scenario.finish();
    }

    @Test
    void substituteFinishesBatchOfCrashedCoordinator() {
        Interception replies = scenario.block(ofType(CommandRows.class));
        Operation last = submitBatch().getLast();
        scenario.runUntil(replies::hasPackets);
        scenario.crash(1);
        replies.remove();
        assertThat(scenario.readVersion(2, TOKEN_A)).isEqualTo(last.getId());
        scenario.finish();
    }

    @ParameterizedTest
    @CsvSource({"1, 0, true", "1, -1, false", "4, 0, true", "4, -1, false"})
    void limitOfACommandIsExact(int coordinatorId, int marginBytes, boolean isApplied) {
        int rowBytes = TestRows.getKey(TOKEN_B, 1).length + Integer.BYTES + MAX_INPUT_BYTES / 2;
        Operation write = scenario.awaitSuccess(submitBoundedCommand(coordinatorId, 40 * rowBytes + marginBytes));

        assertThat(scenario.readVersion(2, TOKEN_A) == write.getId()).isEqualTo(isApplied);
    }

    @Test
    void substituteRefusesAnOversizedCommandWithoutFetchingItsRows() {
        Interception blocked = scenario.block(ofType(CommandRows.class));
        Operation write = submitBoundedCommand(1, MAX_INPUT_BYTES);
        scenario.runUntil(blocked::hasPackets);
        scenario.crash(1);
        blocked.remove();
        Interception replies = scenario.observe(ofType(CommandRows.class));

        assertThat(scenario.readVersion(2, TOKEN_A)).isNotEqualTo(write.getId());
        assertThat(replies.getPayloads())
                .filteredOn(reply -> !((CommandRows) reply).isOversized())
                .hasSizeBetween(1, 39);
    }

    @Test
    void veryLargeInputsAreGatheredInTurnAndAStuckOneYields() {
        Statement[] first = createBoundedStatements(TOKEN_A, TOKEN_B, Integer.MAX_VALUE);
        Statement[] second = createBoundedStatements(TOKEN_A + 1, TOKEN_B + 100, Integer.MAX_VALUE);
        Interception blocked = scenario.block(packet ->
                packet.payload() instanceof CommandRows reply && reply.rows().token() == TOKEN_B + 40);
        Operation stuckWrite = scenario.submit(1, first);
        scenario.runUntil(blocked::hasPackets);
        Interception replies = scenario.observe(packet ->
                packet.payload() instanceof CommandRows reply && reply.rows().token() > TOKEN_B + 100);
        Operation laterWrite = scenario.submit(1, second);
        scenario.runFor(30_000);

        assertThat(replies.getPayloads()).hasSizeBetween(1, 8);
        scenario.runFor(30_000_000);
        assertThat(scenario.readVersion(2, TOKEN_A + 1)).isEqualTo(laterWrite.getId());
        blocked.remove();
        scenario.runFor(30_000_000);
        assertThat(scenario.readVersion(2, TOKEN_A)).isEqualTo(stuckWrite.getId());
        scenario.finish();
    }

    @Test
    void commandWithManyTokensGathersThemInFewRoundTrips() {
        List<Statement> statements = new ArrayList<>(List.of(Statement.createAppend(TOKEN_A)));
        LongStream.range(TOKEN_B, TOKEN_B + 320).forEach(token -> statements.add(new Statement(Kind.GET, token, 1, 0)));
        Interception replies = scenario.block(ofType(CommandRows.class));
        scenario.submit(1, statements.toArray(Statement[]::new));
        scenario.runUntil(replies::hasPackets);
        scenario.runFor(5000);

        assertThat(replies.getPayloads().stream()
                        .map(reply -> ((CommandRows) reply).rows().token())
                        .distinct())
                .hasSize(20);
    }

    private Operation submitBoundedCommand(int coordinatorId, int maxInputBytes) {
        return scenario.submit(coordinatorId, createBoundedStatements(TOKEN_A, TOKEN_B, maxInputBytes));
    }

    /** The command reads 40 tokens after {@code baseToken}, each with a row of half of {@code MAX_INPUT_BYTES}. */
    private Statement[] createBoundedStatements(long writtenToken, long baseToken, int maxInputBytes) {
        List<Statement> statements = new ArrayList<>();
        for (long token = baseToken + 1; token <= baseToken + 40; token++) {
            scenario.awaitSuccess(scenario.submit(4, new Statement(Kind.PUT, token, 1, MAX_INPUT_BYTES / 2)));
            statements.add(new Statement(Kind.GET, token, 1, -maxInputBytes));
        }
        statements.add(Statement.createAppend(writtenToken));
        return statements.toArray(Statement[]::new);
    }

    private List<Operation> submitBatch() {
        return IntStream.range(1, TestRows.ROW_COUNT)
                .mapToObj(rowIndex -> scenario.submit(
                        1,
                        Statement.createAppend(TOKEN_A),
                        new Statement(Kind.GET, TOKEN_B, rowIndex, 0),
                        new Statement(Kind.DELETE_INTERVAL, TOKEN_B, rowIndex + 1, 0)))
                .toList();
    }
}
