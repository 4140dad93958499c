package io.rondo.workload.load;

import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rondo.workload.check.Payload;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The table of writers none of whose writes can still take effect. It lets a run tell a stale value of an earlier run
 * from a fresh value of a concurrent generator without comparing clocks.
 */
public final class FinishedWriters {
    public static final String CREATE_TABLE = "CREATE TABLE IF NOT EXISTS $keyspace.finished_writers "
            + "(bucket int, writer bigint, PRIMARY KEY (bucket, writer))";

    private static final Logger LOGGER = LoggerFactory.getLogger(FinishedWriters.class);

    private final Cluster cluster;
    private final DataOptions data;

    public FinishedWriters(Cluster cluster, DataOptions data) {
        this.cluster = cluster;
        this.data = data;
    }

    public static long generateWriterId() {
        return new SecureRandom().nextLong();
    }

    /** Runs {@code count} statements that write the initial payload of a new writer, and then records that writer. */
    public void preload(int count, BiFunction<Connection, Payload, IntFunction<Statement<?>>> factory) {
        Payload payload = new Payload(generateWriterId(), 0);
        AtomicBoolean hasUnknownWrites = new AtomicBoolean();
        cluster.runAll("preload", count, connection -> {
            IntFunction<Statement<?>> statements = factory.apply(connection, payload);
            return index -> Operation.of(OperationType.BULK_WRITE, statements.apply(index))
                    .withErrorHandler(mayHaveApplied -> hasUnknownWrites.compareAndSet(false, mayHaveApplied));
        });
        if (!hasUnknownWrites.get()) {
            addWriter(payload.writerId());
        }
    }

    public void addWriter(long writerId) {
        String cql = "INSERT INTO $keyspace.finished_writers (bucket, writer) VALUES (?, ?)";
        try {
            cluster.runOne(
                    "record writer",
                    connection -> Operation.of(
                            OperationType.BULK_WRITE,
                            connection.prepare(data, cql).bind(0, writerId)));
        } catch (IncompleteStepException | DriverException e) {
            LOGGER.warn(
                    "Writer {} was not recorded, so later runs accept its values as concurrent: {}",
                    writerId,
                    e.getMessage());
        }
    }

    public Set<Long> readWriters() {
        String cql = "SELECT writer FROM $keyspace.finished_writers WHERE bucket = ?";
        Set<Long> writerIds = new HashSet<>();
        cluster.runOne(
                "read writers",
                connection -> Operation.readAllPages(
                        connection.prepare(data, cql).bind(0), row -> writerIds.add(row.getLong(0)), () -> null));
        return writerIds;
    }
}
