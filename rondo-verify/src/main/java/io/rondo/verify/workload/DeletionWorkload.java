package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Inserts each row once, and later deletes some by row, range or partition, often long after the insert. Reads partitions and scans token ranges. */
final class DeletionWorkload implements Workload {
    private static final String TABLE = "entries";
    private static final int SLOT_COUNT = 6;
    private static final int SCANNED_PARTITION_COUNT = 8;
    private static final int CALLS_PER_SCAN = 6;
    private static final int RECENT_PARTITION_COUNT = 3;

    private final Keyspace keyspace;
    private final PreparedStatement select;
    private final PreparedStatement scan;
    private final PreparedStatement insert;
    private final PreparedStatement deleteRow;
    private final PreparedStatement deleteRange;
    private final PreparedStatement deletePartition;
    private final List<Long> partitions = new ArrayList<>();
    private final NavigableMap<Long, Long> partitionsByToken = new TreeMap<>();
    /** The rows whose insert was acknowledged and whose delete has not been created. */
    private final Set<Slot> deletableSlots = ConcurrentHashMap.newKeySet();

    private int insertCount;

    DeletionWorkload(Keyspace keyspace) {
        this.keyspace = keyspace;
        keyspace.createTable(TABLE, Slot.COLUMNS);
        select = keyspace.prepareStatement("SELECT id, slot, version FROM $.entries WHERE id = ?");
        scan = keyspace.prepareStatement(
                "SELECT id, slot, version FROM $.entries WHERE token(id) >= ? AND token(id) <= ?");
        insert = keyspace.prepareStatement("INSERT INTO $.entries (id, slot, version) VALUES (?, ?, ?)");
        deleteRow = keyspace.prepareStatement("DELETE FROM $.entries WHERE id = ? AND slot = ?");
        deleteRange = keyspace.prepareStatement("DELETE FROM $.entries WHERE id = ? AND slot >= ? AND slot < ?");
        deletePartition = keyspace.prepareStatement("DELETE FROM $.entries WHERE id = ?");
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        if (partitions.isEmpty() || random.nextInt(3) == 0) {
            return List.of(createInsert());
        }
        int maxAge = random.nextBoolean() ? Math.min(RECENT_PARTITION_COUNT, partitions.size()) : partitions.size();
        long partition = partitions.get(partitions.size() - 1 - random.nextInt(maxAge));
        int firstIndex = random.nextBoolean() ? 0 : random.nextInt(SLOT_COUNT);
        int endIndex = random.nextBoolean() ? SLOT_COUNT : random.nextInt(firstIndex, SLOT_COUNT) + 1;
        List<Slot> slots = Slot.listSlots(partition, firstIndex, endIndex);
        if (random.nextBoolean() && deletableSlots.containsAll(slots)) {
            return List.of(createDelete(slots), createRead(partition));
        }
        return List.of(random.nextInt(CALLS_PER_SCAN) == 0 ? createScan(partition) : createRead(partition));
    }

    @Override
    public List<Call> createFinalReads() {
        return partitions.stream().map(this::createRead).toList();
    }

    private Call createInsert() {
        if (insertCount % SLOT_COUNT == 0) {
            partitions.add(keyspace.allocateId());
            partitionsByToken.put(keyspace.getToken(partitions.getLast()), partitions.getLast());
        }
        Slot slot = new Slot(partitions.getLast(), insertCount++ % SLOT_COUNT);
        long version = keyspace.allocateId();
        return new Call(
                version,
                Model.DELETION,
                "insert",
                TABLE,
                List.of(slot.partition()),
                Map.of(),
                Map.of(slot.getKey(), version),
                insert.bind(slot.partition(), slot.index(), version),
                createInsertParser(slot));
    }

    private Function<List<Row>, Answer> createInsertParser(Slot slot) {
        AtomicBoolean acknowledged = new AtomicBoolean();
        return _ -> {
            // The answer to a resend must not offer a row for a second delete.
            if (!acknowledged.getAndSet(true)) {
                deletableSlots.add(slot);
            }
            return Answer.createWrite(true, Map.of());
        };
    }

    private Call createDelete(List<Slot> slots) {
        slots.forEach(deletableSlots::remove);
        Slot first = slots.getFirst();
        BoundStatement statement = switch (slots.size()) {
            case 1 -> deleteRow.bind(first.partition(), first.index());
            case SLOT_COUNT -> deletePartition.bind(first.partition());
            default -> deleteRange.bind(first.partition(), first.index(), first.index() + slots.size());
        };
        return new Call(
                keyspace.allocateId(),
                Model.DELETION,
                "delete",
                TABLE,
                List.of(first.partition()),
                Map.of(),
                Slot.mapToVersion(slots, Request.ABSENT),
                statement,
                _ -> Answer.createWrite(true, Map.of()));
    }

    private Call createScan(long firstPartition) {
        long firstToken = keyspace.getToken(firstPartition);
        List<Long> scanned = partitionsByToken.tailMap(firstToken).values().stream()
                .limit(SCANNED_PARTITION_COUNT)
                .toList();
        List<Slot> slots = scanned.stream()
                .flatMap(partition -> Slot.listSlots(partition, 0, SLOT_COUNT).stream())
                .toList();
        return Call.createRead(
                keyspace.allocateId(),
                Model.DELETION,
                "scan",
                TABLE,
                scanned,
                scan.bind(firstToken, keyspace.getToken(scanned.getLast())),
                rows -> Answer.createRead(Slot.parseVersions(rows, slots)));
    }

    private Call createRead(long partition) {
        return Call.createRead(
                keyspace.allocateId(),
                Model.DELETION,
                "read",
                TABLE,
                List.of(partition),
                select.bind(partition),
                rows -> Answer.createRead(Slot.parseVersions(rows, Slot.listSlots(partition, 0, SLOT_COUNT))));
    }
}
