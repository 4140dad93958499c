package io.rondo.simulator.scenario;

import static io.rondo.simulator.scenario.Packets.decisions;
import static io.rondo.simulator.scenario.Packets.ofType;
import static io.rondo.simulator.scenario.Packets.sentTo;
import static io.rondo.simulator.scenario.Scenario.MILLISECOND;
import static io.rondo.simulator.scenario.Scenario.SECOND;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A;
import static io.rondo.simulator.scenario.Scenario.TOKEN_A2;
import static io.rondo.simulator.scenario.Scenario.TOKEN_B;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.DelegatedRead;
import io.rondo.protocol.message.Probe;
import io.rondo.protocol.message.RepairReply;
import io.rondo.protocol.message.RepairRequest;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.disk.RowTable;
import io.rondo.simulator.workload.Operation;
import io.rondo.simulator.workload.Statement;
import io.rondo.simulator.workload.TestRows;
import io.rondo.testing.KnownBug;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas that lose some of their rows. */
class DamageScenarioTest {
    private final Scenario scenario = Scenario.withThreeReplicas(4);
    private final Operation firstWrite = scenario.awaitSuccess(scenario.append(1, TOKEN_A2, TOKEN_A, TOKEN_B));

    DamageScenarioTest() {
        scenario.runFor(2 * SECOND);
    }

    @Test
    void onlyDamagedRowsAreCopied() {
        damageToken(1, TOKEN_A);
        awaitRepair(1);
        assertThat(scenario.getEventCount(Event.ROWS_REPAIRED)).isEqualTo(2);
        assertThat(scenario.getEventCount(Event.SNAPSHOT_BYTES)).isZero();
        scenario.finish();
    }

    @Test
    void damagedReplicaCompletesMajorityBeforeItsRepair() {
        scenario.crash(3);
        Interception requests = scenario.block(ofType(RepairRequest.class));
        damageToken(1, TOKEN_A);
        scenario.runUntil(requests::hasPackets);

        Operation write = scenario.awaitSuccess(scenario.append(1, TOKEN_A, TOKEN_B));

        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(write.getId());
        assertThat(scenario.readVersion(4, TOKEN_A)).isEqualTo(write.getId());
        assertThat(scenario.getEventCount(Event.ROWS_REPAIRED)).isZero();
        scenario.finish();
    }

    @Test
    void lostNodeIsRebuiltFromTwoDamagedReplicas() {
        scenario.loseNodes(3);
        damageToken(1, TOKEN_A);
        damageToken(2, TOKEN_A2);

        scenario.moveRange(NodeSet.of(1, 2, 4), 1, 2, 4);

        assertThat(scenario.readVersion(4, TOKEN_A)).isEqualTo(firstWrite.getId());
        assertThat(scenario.readVersion(4, TOKEN_A2)).isEqualTo(firstWrite.getId());
    }

    @Test
    void writeWaitsUntilTwoReplicasHaveRepairedEachOthersRowsOfItsToken() {
        scenario.crash(3);
        byte[] splitKey = TestRows.getKey(TOKEN_A, 1);
        damageRows(1, Keys.getTokenStart(TOKEN_A), splitKey);
        damageRows(2, splitKey, Keys.getTokenEnd(TOKEN_A));

        scenario.awaitSuccess(scenario.append(1, TOKEN_A));

        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void rowThatIsLostOnAllReplicasBlocksNoOtherRow(int coordinatorId) {
        damageRowEverywhere(2);
        scenario.runFor(SECOND);

        Operation.Answer answer = scenario.awaitAnswer(
                scenario.submit(coordinatorId, new Statement(Statement.Kind.APPEND, TOKEN_A, 2, 0)));

        assertThat(answer)
                .isIn(
                        new Operation.Answer.Failed(Failure.UNAVAILABLE),
                        new Operation.Answer.Failed(Failure.PARTITION_BLOCKED));
        scenario.awaitSuccess(scenario.append(coordinatorId, TOKEN_A, TOKEN_B));
        scenario.awaitSuccess(
                scenario.submit(coordinatorId, new Statement(Statement.Kind.DELETE_INTERVAL, TOKEN_A, 2, 1)));
        scenario.awaitSuccess(scenario.submit(coordinatorId, new Statement(Statement.Kind.APPEND, TOKEN_A, 2, 0)));
        scenario.finish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readOfALostRowFailsNoConcurrentReadOfItsPartition(boolean isFoundByTheRead) {
        Interception probes = scenario.block(ofType(Probe.class, DelegatedRead.class));
        if (!isFoundByTheRead) {
            damageRowEverywhere(2);
        }
        List<Operation> reads = IntStream.range(0, 40)
                .mapToObj(index -> scenario.readRow(1, TOKEN_A, index % 2 == 0 ? 1 : 2))
                .toList();
        scenario.runFor(5 * MILLISECOND);
        assertThat(scenario.getEventCount(Event.READ_MERGED)).isPositive();
        damageRowEverywhere(2);
        probes.release();

        IntStream.range(0, 20).forEach(index -> scenario.awaitSuccess(reads.get(2 * index)));
    }

    @Test
    void writesOfALostRowFailNoOtherWriteThroughANonReplica() {
        damageRowEverywhere(2);
        scenario.runFor(SECOND);
        Statement append = new Statement(Statement.Kind.APPEND, TOKEN_B, 1, 0);
        List<Operation> intactWrites = new ArrayList<>();
        for (int index = 0; index < 2000; index++) {
            boolean isLost = index % 4 == 0;
            Operation write =
                    scenario.submit(4, new Statement(Statement.Kind.APPEND, TOKEN_A, isLost ? 2 : 1, 0), append);
            if (!isLost) {
                intactWrites.add(write);
            }
            scenario.runFor(5 * MILLISECOND);
        }
        intactWrites.forEach(scenario::awaitAnswer);

        long failureCount =
                intactWrites.stream().filter(write -> !write.isSuccessful()).count();
        assertThat(failureCount).isZero();
        scenario.awaitSuccess(scenario.submit(1, new Statement(Statement.Kind.DELETE_INTERVAL, TOKEN_A, 2, 1)));
        scenario.finish();
    }

    @Test
    void writeThatCommitsBeforeALossIsKnownBlocksNoOtherRow() {
        Interception requests = scenario.block(ofType(RepairRequest.class));
        damageRowEverywhere(2);
        scenario.awaitAnswer(scenario.submit(1, new Statement(Statement.Kind.APPEND, TOKEN_A, 2, 0)));
        requests.remove();
        scenario.runFor(10 * SECOND);

        Operation.Answer answer = scenario.awaitAnswer(scenario.append(1, TOKEN_A));

        KnownBug.expectFailure("X28", () -> assertThat(answer).isNotInstanceOf(Operation.Answer.Failed.class));
    }

    /** Only the coordinator has the outcome when the row is lost on all replicas, so no replica may execute the write without its input. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writeThatWasExecutedBeforeALossIsNotDropped(boolean restartsReplicas) {
        Interception outcomes = scenario.block(decisions().and(Packets.sentBy(4)));
        Operation write = scenario.awaitSuccess(scenario.submit(
                4,
                new Statement(Statement.Kind.APPEND, TOKEN_A, 2, 0),
                new Statement(Statement.Kind.PUT, TOKEN_A, 3, 10)));
        damageRowEverywhere(2);
        if (restartsReplicas) {
            IntStream.rangeClosed(1, 3).forEach(scenario::restart);
        }
        scenario.runFor(10 * SECOND);

        outcomes.release();
        scenario.runFor(SECOND);

        Operation.Answer answer =
                scenario.awaitSuccess(scenario.readRow(1, TOKEN_A, 3)).getAnswer();
        List<Row> rows =
                ((Operation.Answer.RowsRead) answer).result().pages().getFirst().rows();
        assertThat(TestRows.findWriter(TOKEN_A, 3, rows)).isEqualTo(write.getId());
    }

    /** Each replica loses two random intervals of one partition. With an odd seed, node 3 is down until the others have finished. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyRowThatIsIntactOnALiveReplicaIsRepaired(int seed) {
        for (int rowIndex = 1; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
            scenario.awaitSuccess(scenario.submit(1, new Statement(Statement.Kind.PUT, TOKEN_A, rowIndex, 300)));
        }
        scenario.runFor(2 * SECOND);
        List<ByteBuf> expectedRows = IntStream.range(0, TestRows.ROW_COUNT)
                .mapToObj(rowIndex -> readStoredRow(1, rowIndex))
                .toList();
        SplittableRandom random = new SplittableRandom(seed);
        int liveCount = 3 - seed % 2;
        if (liveCount == 2) {
            scenario.crash(3);
        }
        BitSet lostRows = new BitSet();
        lostRows.set(0, TestRows.ROW_COUNT);
        for (int nodeId = 1; nodeId <= liveCount; nodeId++) {
            BitSet damagedRows = new BitSet();
            for (int count = 0; count < 2; count++) {
                int start = random.nextInt(TestRows.ROW_COUNT);
                int end = random.nextInt(start, TestRows.ROW_COUNT) + 1;
                damagedRows.set(start, end);
                damageRows(nodeId, TestRows.getKey(TOKEN_A, start), TestRows.getKey(TOKEN_A, end));
            }
            lostRows.and(damagedRows);
        }

        scenario.runFor(30 * SECOND);

        for (int nodeId = 1; nodeId <= liveCount; nodeId++) {
            KeyIntervals damage = scenario.getMachine(nodeId)
                    .getDataDirectory()
                    .rowTables()
                    .getFirst()
                    .getDamage();
            for (int rowIndex = 0; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
                assertThat(damage.intersects(Span.ofKey(TestRows.getKey(TOKEN_A, rowIndex))))
                        .as("damage of row %d on node %d", rowIndex, nodeId)
                        .isEqualTo(lostRows.get(rowIndex));
                if (!lostRows.get(rowIndex)) {
                    assertThat(readStoredRow(nodeId, rowIndex)).isEqualTo(expectedRows.get(rowIndex));
                }
            }
        }
        if (liveCount == 2 || lostRows.isEmpty()) {
            scenario.finish();
        }
    }

    @Test
    void repairKeepsWriteThatThePeersRowsLack() {
        Interception rows = scenario.block(ofType(RepairReply.class));
        damageToken(1, TOKEN_A);
        scenario.runUntil(rows::hasPackets);
        Operation write = scenario.awaitSuccess(scenario.append(2, TOKEN_A));
        scenario.runFor(MILLISECOND);
        rows.release();
        awaitRepair(1);

        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(write.getId());
        scenario.finish();
    }

    @Test
    void repairWaitsForWriteThatThePeersRowsInclude() {
        Interception requests = scenario.block(ofType(RepairRequest.class));
        damageToken(1, TOKEN_A);
        scenario.runUntil(requests::hasPackets);
        scenario.block(decisions().and(sentTo(1)));
        scenario.awaitSuccess(scenario.append(2, TOKEN_A));
        requests.release();
        scenario.runFor(20 * MILLISECOND);

        assertThat(scenario.getEventCount(Event.ROWS_REPAIRED)).isZero();
        scenario.finish();
    }

    @Test
    void replayedDeletionOfDamageKeepsRowsOfLaterFile() {
        Operation write =
                scenario.awaitSuccess(scenario.submit(1, new Statement(Statement.Kind.PUT, TOKEN_A, 2, 1000)));
        damageToken(4, TOKEN_A);
        awaitRepair(4);
        scenario.runFor(2 * SECOND);
        scenario.restart(4);
        scenario.publish(Placement.Phase.LEARNING, NodeSet.of(1, 2, 4), 1, 2, 3, 4);
        scenario.awaitPhase(4);
        scenario.restart(4);
        scenario.moveRange(NodeSet.of(1, 2, 4), 1, 2, 3, 4);

        assertThat(scenario.getEventCount(Event.SNAPSHOT_FILE_INGESTED)).isPositive();
        assertThat(scenario.readWriter(4, TOKEN_A, 2)).isEqualTo(write.getId());
        scenario.finish();
    }

    @Test
    void forcedRecoveryGivesUpOnlyDamagedRows() {
        scenario.loseNodes(2, 3);
        damageToken(1, TOKEN_A);
        scenario.forceRange(1, 1, 4);

        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        assertThat(scenario.readVersion(1, TOKEN_A2)).isEqualTo(firstWrite.getId());
    }

    @Test
    void forcedRecoveryKeepsIntactRowsBetweenTheKeysOfADamagedBlock() {
        List<ByteBuf> expectedRows = damageSparseBlockOfSurvivor();
        scenario.forceRange(1, 1, 4);
        awaitRepair(1);
        scenario.restart(1);
        scenario.moveRange(NodeSet.of(1, 4), 1, 4);

        assertThat(readStoredRows(1)).isEqualTo(expectedRows);
        assertThat(readStoredRows(4)).isEqualTo(expectedRows);
        assertThat(getRowTable(1).getExportedRows())
                .map(Row::key)
                .containsExactly(TestRows.getKey(TOKEN_A, 2), TestRows.getKey(TOKEN_A, 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void forcedRecoveryExportsEveryRowThatItDeletesDespiteACrash(int seed) {
        List<Row> expectedRows = damageSurvivorWithoutFilter();
        scenario.forceRange(1, 1, 4);
        scenario.runFor((long) seed * seed * 20);
        scenario.restart(1);

        scenario.forceRange(1, 1, 4);
        awaitRepair(1);

        assertThat(scenario.readVersion(1, TOKEN_A)).isEqualTo(TestRows.NO_WRITER);
        assertThat(getRowTable(1).getExportedRows())
                .usingRecursiveFieldByFieldElementComparator()
                .hasSameElementsAs(expectedRows);
    }

    @Test
    void forcedRecoveryDeletesNothingIfTheExportFails() {
        damageSurvivorWithoutFilter();
        List<ByteBuf> expectedRows = readStoredRows(1);
        getRowTable(1).setExportFailing(true);

        scenario.forceRange(1, 1, 4);
        scenario.runFor(5 * SECOND);

        assertThat(readStoredRows(1)).isEqualTo(expectedRows);
        assertThat(getRowTable(1).getDamage().isEmpty()).isFalse();
    }

    /** Loses the nodes 2 and 3. Returns the rows of the token, none of which node 1 knows to be current. */
    private List<Row> damageSurvivorWithoutFilter() {
        scenario.loseNodes(2, 3);
        Span span = Span.ofInterval(Keys.getTokenStart(TOKEN_A), Keys.getTokenEnd(TOKEN_A));
        getRowTable(1).markDamaged(span.start(), span.end());
        return span.readFrom(getRowTable(1).getRows()).rows();
    }

    @Test
    void forcedRecoveryThatARestartInterruptsCanBeRepeated() {
        List<ByteBuf> expectedRows = damageSparseBlockOfSurvivor();
        scenario.getMachine(1).setBacklogged(true);
        scenario.forceRange(1, 1, 4);
        scenario.runFor(SECOND);
        scenario.restart(1);
        scenario.getMachine(1).setBacklogged(false);
        scenario.runFor(SECOND);
        assertThat(getRowTable(1).getDamage().isEmpty()).isFalse();

        scenario.forceRange(1, 1, 4);
        awaitRepair(1);

        assertThat(readStoredRows(1)).isEqualTo(expectedRows);
    }

    @Test
    void forcedRecoveryKeepsDamageThatIsFoundAfterIt() {
        damageSparseBlockOfSurvivor();
        scenario.getMachine(1).setBacklogged(true);
        scenario.forceRange(1, 1, 4);
        scenario.runFor(SECOND);
        damageToken(1, TOKEN_A);
        scenario.getMachine(1).setBacklogged(false);
        scenario.runFor(5 * SECOND);

        assertThat(getRowTable(1).isDamaged(Span.ofKey(TestRows.getKey(TOKEN_A, 1))))
                .isTrue();
    }

    /** Loses the nodes 2 and 3, and the rows 2 and 4 of node 1. Returns the rows of the token without those. */
    private List<ByteBuf> damageSparseBlockOfSurvivor() {
        for (int rowIndex = 1; rowIndex < TestRows.ROW_COUNT; rowIndex++) {
            scenario.awaitSuccess(scenario.submit(1, new Statement(Statement.Kind.PUT, TOKEN_A, rowIndex, 300)));
        }
        scenario.runFor(2 * SECOND);
        scenario.loseNodes(2, 3);
        List<ByteBuf> expectedRows = new ArrayList<>(readStoredRows(1));
        List<Integer> lostIndexes = List.of(2, 4);
        lostIndexes.forEach(rowIndex -> expectedRows.set(rowIndex, TestRows.encode(List.of())));
        getRowTable(1)
                .addFilteredDamage(
                        Keys.getTokenStart(TOKEN_A2),
                        Keys.getTokenEnd(TOKEN_A),
                        lostIndexes.stream()
                                .map(rowIndex -> TestRows.getKey(TOKEN_A, rowIndex))
                                .toList());
        return expectedRows;
    }

    private RowTable getRowTable(int nodeId) {
        return scenario.getMachine(nodeId).getDataDirectory().rowTables().getFirst();
    }

    private List<ByteBuf> readStoredRows(int nodeId) {
        return IntStream.range(0, TestRows.ROW_COUNT)
                .mapToObj(rowIndex -> readStoredRow(nodeId, rowIndex))
                .toList();
    }

    static IntStream listSeeds() {
        return IntStream.range(0, 60);
    }

    private ByteBuf readStoredRow(int nodeId, int rowIndex) {
        return TestRows.encode(scenario.getMachine(nodeId)
                .getDataDirectory()
                .readRows(new Ranges(2), Span.ofKey(TestRows.getKey(TOKEN_A, rowIndex)))
                .rows());
    }

    private void damageToken(int nodeId, long token) {
        damageRows(nodeId, Keys.getTokenStart(token), Keys.getTokenEnd(token));
    }

    private void damageRowEverywhere(int rowIndex) {
        byte[] key = TestRows.getKey(TOKEN_A, rowIndex);
        IntStream.rangeClosed(1, 3).forEach(nodeId -> damageRows(nodeId, key, Keys.getSuccessor(key)));
    }

    private void damageRows(int nodeId, byte[] start, byte[] end) {
        scenario.getMachine(nodeId).getDataDirectory().addDamage(new Ranges(2), start, end);
    }

    private void awaitRepair(int nodeId) {
        scenario.runUntil(
                () -> scenario.getMachine(nodeId).getDataDirectory().getDamage().allMatch(KeyIntervals::isEmpty));
    }
}
