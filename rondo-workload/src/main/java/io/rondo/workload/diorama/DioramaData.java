package io.rondo.workload.diorama;

import static io.rondo.workload.diorama.DioramaChecks.ITEMS_PER_PLAYER;
import static io.rondo.workload.diorama.DioramaChecks.WALLET_ROW;
import static io.rondo.workload.load.Payload.ROW_PAYLOAD_BYTES;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rondo.workload.load.Cluster;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.OperationType;
import io.rondo.workload.load.Payload;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The schema and initial rows of the diorama workload, and the table of finished writers. That table lets a later run
 * tell a stale value of an earlier run from a fresh value of a concurrent generator without comparing clocks.
 */
final class DioramaData {
    private static final OperationType LOAD = OperationType.write("load");

    private final Cluster cluster;
    private final DataOptions data;

    DioramaData(Cluster cluster, DataOptions data) {
        this.cluster = cluster;
        this.data = data;
    }

    void preload(long writerId) {
        cluster.createSchema(
                data,
                "CREATE TABLE IF NOT EXISTS $keyspace.wallets (player bigint PRIMARY KEY, version bigint, payload blob)",
                "CREATE TABLE IF NOT EXISTS $keyspace.inventory (player bigint, item int, payload blob, "
                        + "PRIMARY KEY (player, item))",
                "CREATE TABLE IF NOT EXISTS $keyspace.finished_writers (bucket int, writer bigint, "
                        + "PRIMARY KEY (bucket, writer))");
        Payload payload = new Payload(writerId, 0);
        AtomicBoolean hasUnknownWrites = new AtomicBoolean();
        cluster.runAll("preload", data.playerCount(), connection -> {
            PreparedStatement insertWallet = connection.prepare(
                    data.qualify("INSERT INTO $keyspace.wallets (player, version, payload) VALUES (?, 0, ?)"));
            PreparedStatement insertItem = connection.prepare(
                    data.qualify("INSERT INTO $keyspace.inventory (player, item, payload) VALUES (?, ?, ?)"));
            return index -> {
                long player = data.firstPlayer() + index;
                BatchStatementBuilder batch = BatchStatement.builder(BatchType.UNLOGGED)
                        .addStatement(insertWallet.bind(player, payload.encode(player, WALLET_ROW, ROW_PAYLOAD_BYTES)));
                for (int item = 0; item < ITEMS_PER_PLAYER; item++) {
                    batch.addStatement(insertItem.bind(player, item, payload.encode(player, item, ROW_PAYLOAD_BYTES)));
                }
                return Operation.of(LOAD, batch.build())
                        .withErrorHandler(mayHaveApplied -> hasUnknownWrites.compareAndSet(false, mayHaveApplied));
            };
        });
        if (!hasUnknownWrites.get()) {
            addFinishedWriter(writerId);
        }
    }

    /** Records that no write of {@code writerId} can still take effect. */
    void addFinishedWriter(long writerId) {
        String cql = data.qualify("INSERT INTO $keyspace.finished_writers (bucket, writer) VALUES (?, ?)");
        cluster.runOne(
                "record writer",
                connection -> Operation.of(LOAD, connection.prepare(cql).bind(0, writerId)));
    }

    /** Returns finished writers. Any beyond the first page are left out, which only weakens the check. */
    Set<Long> readFinishedWriters() {
        String cql = data.qualify("SELECT writer FROM $keyspace.finished_writers WHERE bucket = ?");
        Set<Long> writerIds = new HashSet<>();
        cluster.runOne(
                "read writers",
                connection -> Operation.of(
                        OperationType.read("writers"),
                        connection.prepare(cql).bind(0),
                        response -> response.rows().forEach(row -> writerIds.add(row.getLong(0)))));
        return writerIds;
    }
}
