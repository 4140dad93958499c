package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rondo.verify.history.Model;
import io.rondo.verify.history.Request;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Inserts rows with a time to live, and reads the recent ones through different coordinators. */
final class ExpiryWorkload implements Workload {
    private static final String TABLE = "leases";
    private static final int CALLS_PER_INSERT = 8;
    private static final int RECENT_PARTITION_COUNT = 16;

    private final Keyspace keyspace;
    private final long ttlSeconds;
    private final ByteBuffer padding;
    private final PreparedStatement select;
    private final PreparedStatement insert;
    private final List<Long> partitions = new ArrayList<>();

    /** @param paddingBytes the size of a further column, with which the rows reach table files and compactions within a run */
    ExpiryWorkload(Keyspace keyspace, Duration ttl, int paddingBytes) {
        padding = ByteBuffer.allocate(paddingBytes);
        this.ttlSeconds = ttl.toSeconds();
        this.keyspace = keyspace;
        keyspace.createTable(TABLE, "padding blob, " + Slot.COLUMNS);
        select = keyspace.prepareStatement("SELECT id, slot, version FROM $.leases WHERE id = ?");
        insert = keyspace.prepareStatement(
                "INSERT INTO $.leases (id, slot, version, padding) VALUES (?, 0, ?, ?) USING TTL " + ttlSeconds);
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        if (partitions.isEmpty() || random.nextInt(CALLS_PER_INSERT) == 0) {
            return List.of(createInsert());
        }
        int age = random.nextInt(Math.min(RECENT_PARTITION_COUNT, partitions.size()));
        return List.of(createRead(partitions.get(partitions.size() - 1 - age)));
    }

    @Override
    public List<Call> createFinalReads() {
        return partitions.stream().map(this::createRead).toList();
    }

    private Call createInsert() {
        long partition = keyspace.allocateId();
        long version = keyspace.allocateId();
        partitions.add(partition);
        return new Call(
                version,
                Model.EXPIRY,
                "insert",
                TABLE,
                List.of(partition),
                Map.of(Request.TTL_KEY, ttlSeconds),
                Slot.mapToVersion(Slot.listSlots(partition, 0, 1), version),
                insert.bind(partition, version, padding),
                _ -> Answer.createWrite(true, Map.of()));
    }

    private Call createRead(long partition) {
        return Call.createRead(
                keyspace.allocateId(),
                Model.EXPIRY,
                "read",
                TABLE,
                List.of(partition),
                select.bind(partition),
                rows -> Answer.createRead(Slot.parseVersions(rows, Slot.listSlots(partition, 0, 1))));
    }
}
