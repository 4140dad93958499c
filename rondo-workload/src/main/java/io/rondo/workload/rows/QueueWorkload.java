package io.rondo.workload.rows;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rondo.workload.check.Payload;
import io.rondo.workload.check.Violations;
import io.rondo.workload.load.Cluster;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.FinishedWriters;
import io.rondo.workload.load.LoadOptions;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.OperationType;
import io.rondo.workload.load.Workload;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Queues behind many deleted rows. A client appends an entry, reads the head without a lower bound, and deletes its
 * entry. It runs unchanged against Cassandra.
 */
public final class QueueWorkload implements Workload {
    public static final int DEFAULT_DELETED_COUNT = 10_000;

    private static final int QUEUE_COUNT = 16;
    private static final int PRELOAD_BATCH_ROW_COUNT = 50;
    private static final String TABLE = "$keyspace.queues";
    private static final OperationType APPEND = OperationType.write("append");
    private static final OperationType READ_HEAD = OperationType.read("read head");
    private static final OperationType DELETE = OperationType.write("delete");

    private final DataOptions data;
    private final int deletedCount;
    /** Random, so that each run has new queues with the same number of deleted rows. */
    private final long firstQueueId = FinishedWriters.generateWriterId();

    private final Violations violations = new Violations();
    private final List<QueueChecker> checkers;

    /** {@code deletedCount} rows of each queue are inserted and deleted before the run. */
    public QueueWorkload(DataOptions data, int deletedCount) {
        LoadOptions.requireRange("size", deletedCount, 0, 100_000_000);
        this.data = data;
        this.deletedCount = deletedCount;
        this.checkers = IntStream.range(0, QUEUE_COUNT)
                .mapToObj(queue -> new QueueChecker(firstQueueId + queue, deletedCount, violations))
                .toList();
    }

    @Override
    public String getName() {
        return "queue";
    }

    @Override
    public void setUp(Cluster cluster) {
        cluster.createSchema(data, RowOperations.getCreateStatement(TABLE));
        cluster.runAll("preload", QUEUE_COUNT * Math.ceilDiv(deletedCount, PRELOAD_BATCH_ROW_COUNT), connection -> {
            Operations operations = new Operations(connection);
            return index ->
                    operations.insertAndDelete(index % QUEUE_COUNT, index / QUEUE_COUNT * PRELOAD_BATCH_ROW_COUNT);
        });
    }

    @Override
    public Supplier<Operation> newOperationSource(Connection connection, SplittableRandom random) {
        Operations operations = new Operations(connection);
        return () -> operations.appendEntry(random.nextInt(QUEUE_COUNT));
    }

    @Override
    public void checkFinalState(Cluster cluster) {
        cluster.runAll("check queues", QUEUE_COUNT, connection -> {
            PreparedStatement select = connection.prepare(data, "SELECT position FROM " + TABLE + " WHERE id = ?");
            return queue -> Operation.readAllPages(
                    select.bind(firstQueueId + queue),
                    row -> checkers.get(queue).checkRemainingEntry(row.getInt(0)),
                    () -> null);
        });
    }

    @Override
    public Violations getViolations() {
        return violations;
    }

    /** The operations of one connection. */
    private final class Operations {
        private final PreparedStatement insert;
        private final PreparedStatement selectHead;
        private final PreparedStatement delete;

        Operations(Connection connection) {
            insert = RowOperations.prepareInsert(connection, data, TABLE);
            selectHead = connection.prepare(data, "SELECT position, payload FROM " + TABLE + " WHERE id = ? LIMIT 1");
            delete = connection.prepare(data, "DELETE FROM " + TABLE + " WHERE id = ? AND position = ?");
        }

        Operation insertAndDelete(int queue, int firstPosition) {
            BatchStatement deletes = buildBatch(firstPosition, position -> delete.bind(firstQueueId + queue, position));
            return Operation.withFollowUp(
                    OperationType.BULK_WRITE,
                    buildBatch(firstPosition, position -> bindInsert(queue, position)),
                    _ -> Operation.of(OperationType.BULK_WRITE, deletes));
        }

        Operation appendEntry(int queue) {
            int position = checkers.get(queue).assignPosition();
            return Operation.withFollowUp(APPEND, bindInsert(queue, position), _ -> readHead(queue, position));
        }

        private Operation readHead(int queue, int position) {
            QueueChecker checker = checkers.get(queue);
            int floor = checker.getFloor();
            return Operation.withFollowUp(READ_HEAD, selectHead.bind(firstQueueId + queue), response -> {
                checker.checkHead(
                        floor,
                        position,
                        response.hasRows() ? response.rows().getFirst().getInt(0) : null);
                return Operation.of(
                        DELETE, delete.bind(firstQueueId + queue, position), _ -> checker.acknowledgeDelete(position));
            });
        }

        private BoundStatement bindInsert(int queue, int position) {
            long queueId = firstQueueId + queue;
            return insert.bind(
                    queueId,
                    position,
                    new Payload(firstQueueId, 0).encode(queueId, position, Payload.ROW_PAYLOAD_BYTES));
        }

        private BatchStatement buildBatch(int firstPosition, IntFunction<BoundStatement> statements) {
            BatchStatementBuilder batch = BatchStatement.builder(BatchType.UNLOGGED);
            IntStream.range(firstPosition, Math.min(firstPosition + PRELOAD_BATCH_ROW_COUNT, deletedCount))
                    .forEach(position -> batch.addStatement(statements.apply(position)));
            return batch.build();
        }
    }
}
