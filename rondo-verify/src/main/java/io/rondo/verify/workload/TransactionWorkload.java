package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/**
 * Batches, transactions, snapshots and single-partition reads on small groups of partitions. A row's first write is
 * unconditional, and every other write is conditional on a version that has been seen, so each write replaces a known
 * version.
 */
final class TransactionWorkload implements Workload {
    private static final String TABLE = "cells";
    private static final String INSERT = "INSERT INTO $.cells (version, id, slot) VALUES (?, ?, ?);";
    private static final String UPDATE = "UPDATE $.cells SET version = ? WHERE id = ? AND slot = ? IF version = ?;";
    private static final int GROUP_SIZE = 3;
    private static final int SLOT_COUNT = 2;
    private static final int ACTIVE_GROUP_COUNT = 2;
    private static final int CALLS_PER_GROUP = 100;

    private final Keyspace keyspace;
    private final PreparedStatement selectPartition;
    private final PreparedStatement selectGroup;
    private final PreparedStatement insertPair;
    private final PreparedStatement updateOne;
    private final PreparedStatement updatePair;
    private final PreparedStatement readPairUpdateOne;
    private final List<List<Long>> groups = new ArrayList<>();
    private final Map<String, Long> seenVersions = new ConcurrentHashMap<>();

    TransactionWorkload(Keyspace keyspace) {
        this.keyspace = keyspace;
        keyspace.createTable(TABLE, Slot.COLUMNS);
        selectPartition = keyspace.prepareStatement("SELECT id, slot, version FROM $.cells WHERE id = ?");
        selectGroup = keyspace.prepareStatement("SELECT id, slot, version FROM $.cells WHERE id IN (?, ?, ?)");
        insertPair = keyspace.prepareStatement("BEGIN BATCH " + INSERT + INSERT + " APPLY BATCH");
        updateOne = keyspace.prepareStatement(UPDATE);
        updatePair = keyspace.prepareStatement("BEGIN BATCH " + UPDATE + UPDATE + " APPLY BATCH");
        readPairUpdateOne = keyspace.prepareStatement("""
                BEGIN TRANSACTION
                  LET a = (SELECT version FROM $.cells WHERE id = ? AND slot = ?);
                  LET b = (SELECT version FROM $.cells WHERE id = ? AND slot = ?);
                  SELECT a.version, b.version;
                  IF a.version = ? AND b.version = ? THEN
                    UPDATE $.cells SET version = ? WHERE id = ? AND slot = ?;
                  END IF
                COMMIT TRANSACTION""");
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        if (groups.size() < ACTIVE_GROUP_COUNT || random.nextInt(CALLS_PER_GROUP) == 0) {
            return createGroup();
        }
        List<Long> group = groups.get(groups.size() - 1 - random.nextInt(ACTIVE_GROUP_COUNT));
        int firstIndex = random.nextInt(GROUP_SIZE);
        Slot first = new Slot(group.get(firstIndex), random.nextInt(SLOT_COUNT));
        Slot second = new Slot(
                group.get((firstIndex + random.nextInt(1, GROUP_SIZE)) % GROUP_SIZE), random.nextInt(SLOT_COUNT));
        long firstVersion = seenVersions.getOrDefault(first.getKey(), Request.ABSENT);
        long secondVersion = seenVersions.getOrDefault(second.getKey(), Request.ABSENT);
        if (firstVersion == Request.ABSENT || secondVersion == Request.ABSENT) {
            return List.of(createRead(group));
        }
        return switch (random.nextInt(6)) {
            case 0 -> List.of(createRead(group));
            case 1 -> List.of(createRead(List.of(first.partition())), createRead(List.of(second.partition())));
            case 2 -> List.of(createUpdate(updateOne, Map.of(first, firstVersion)));
            case 3 ->
                List.of(
                        createUpdate(updatePair, Map.of(first, firstVersion, second, secondVersion)),
                        createRead(group));
            case 4 -> List.of(createTransaction(first, firstVersion, second, secondVersion));
            // Write skew, if both apply.
            default ->
                List.of(
                        createTransaction(first, firstVersion, second, secondVersion),
                        createTransaction(second, secondVersion, first, firstVersion));
        };
    }

    @Override
    public List<Call> createFinalReads() {
        return groups.stream()
                .flatMap(List::stream)
                .map(partition -> createRead(List.of(partition)))
                .toList();
    }

    private List<Call> createGroup() {
        List<Long> group = keyspace.allocateIds(GROUP_SIZE);
        groups.add(group);
        List<Call> calls = new ArrayList<>();
        for (int index = 0; index < GROUP_SIZE; index++) {
            calls.add(createInsert(new Slot(group.get(index), 0), new Slot(group.get((index + 1) % GROUP_SIZE), 1)));
            calls.add(createRead(group));
        }
        return calls;
    }

    private Call createRead(List<Long> partitions) {
        List<Slot> slots = partitions.stream()
                .flatMap(partition -> Slot.listSlots(partition, 0, SLOT_COUNT).stream())
                .toList();
        boolean snapshot = partitions.size() > 1;
        return Call.createRead(
                keyspace.allocateId(),
                Model.TRANSACTION,
                snapshot ? "snapshot" : "read",
                TABLE,
                partitions,
                (snapshot ? selectGroup : selectPartition).bind(partitions.toArray()),
                rows -> Answer.createRead(observeVersions(Slot.parseVersions(rows, slots))));
    }

    private Call createInsert(Slot first, Slot second) {
        long version = keyspace.allocateId();
        List<Slot> slots = List.of(first, second);
        return new Call(
                version,
                Model.TRANSACTION,
                "batch",
                TABLE,
                List.of(first.partition(), second.partition()),
                Slot.mapToVersion(slots, Request.ABSENT),
                Slot.mapToVersion(slots, version),
                insertPair.bind(version, first.partition(), first.index(), version, second.partition(), second.index()),
                _ -> Answer.createWrite(true, Map.of()));
    }

    private Call createUpdate(PreparedStatement statement, Map<Slot, Long> expectedVersions) {
        long version = keyspace.allocateId();
        List<Object> values = new ArrayList<>();
        Map<String, Long> expected = new HashMap<>();
        expectedVersions.forEach((slot, expectedVersion) -> {
            values.addAll(List.of(version, slot.partition(), slot.index(), expectedVersion));
            expected.put(slot.getKey(), expectedVersion);
        });
        List<Slot> slots = List.copyOf(expectedVersions.keySet());
        Map<String, Long> written = Slot.mapToVersion(slots, version);
        return new Call(
                version,
                Model.TRANSACTION,
                "compare-and-set",
                TABLE,
                slots.stream().map(Slot::partition).toList(),
                expected,
                written,
                statement.bind(values.toArray()),
                rows -> parseUpdate(rows, slots, written));
    }

    private Answer parseUpdate(List<Row> rows, List<Slot> slots, Map<String, Long> written) {
        if (Answer.isApplied(rows)) {
            observeVersions(written);
            return Answer.createWrite(true, Map.of());
        }
        Map<String, Long> current = slots.size() == 1
                ? Slot.mapToVersion(slots, rows.getFirst().getLong("version"))
                : Slot.parseVersions(rows, slots);
        return Answer.createWrite(false, observeVersions(current));
    }

    private Call createTransaction(Slot source, long sourceVersion, Slot target, long targetVersion) {
        long version = keyspace.allocateId();
        Map<String, Long> expected = Map.of(source.getKey(), sourceVersion, target.getKey(), targetVersion);
        Map<String, Long> written = Map.of(target.getKey(), version);
        BoundStatement statement = readPairUpdateOne.bind(
                source.partition(),
                source.index(),
                target.partition(),
                target.index(),
                sourceVersion,
                targetVersion,
                version,
                target.partition(),
                target.index());
        return new Call(
                version,
                Model.TRANSACTION,
                "transaction",
                TABLE,
                List.of(source.partition(), target.partition()),
                expected,
                written,
                statement,
                rows -> {
                    Row row = rows.getFirst();
                    Map<String, Long> observed = Map.of(
                            source.getKey(), row.getLong("a.version"), target.getKey(), row.getLong("b.version"));
                    boolean isApplied = Answer.isApplied(rows);
                    observeVersions(isApplied ? written : observed);
                    return Answer.createWrite(isApplied, observed);
                });
    }

    private Map<String, Long> observeVersions(Map<String, Long> versions) {
        seenVersions.putAll(versions);
        return versions;
    }
}
