package io.rondo.workload.rows;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import io.rondo.workload.check.RowChecker;
import io.rondo.workload.check.RowLayout;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.OperationType;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Builds the checked operations of a {@link RowWorkload} for one connection. */
final class RowOperations {
    static final int PAGE_ROW_COUNT = 500;

    private static final OperationType READ = OperationType.read("read");
    private static final OperationType SLICE = OperationType.read("slice");
    private static final OperationType REVERSED_SLICE = OperationType.read("reversed slice");
    private static final OperationType PAGE = OperationType.read("page");
    private static final OperationType REVERSED_PAGE = OperationType.read("reversed page");
    private static final OperationType WRITE = OperationType.write("write");
    private static final OperationType BATCH = OperationType.write("batch");
    private static final OperationType LOGGED_BATCH = OperationType.write("logged batch");

    private final String keyspace;
    private final String qualifiedTable;
    private final RowLayout layout;
    private final RowChecker checker;
    private final PreparedStatement selectRow;
    private final PreparedStatement selectForward;
    private final PreparedStatement selectReversed;
    private final PreparedStatement insertRow;

    RowOperations(Connection connection, DataOptions data, String table, RowLayout layout, RowChecker checker) {
        this.keyspace = data.keyspace();
        this.qualifiedTable = data.qualify(table);
        this.layout = layout;
        this.checker = checker;
        String select = "SELECT position, payload FROM " + table + " WHERE id = ? AND position ";
        selectRow = connection.prepare(data, select + "= ?");
        selectForward = connection.prepare(data, select + ">= ? LIMIT ?");
        selectReversed = connection.prepare(data, select + "<= ? ORDER BY position DESC LIMIT ?");
        insertRow = prepareInsert(connection, data, table);
    }

    static String getCreateStatement(String table) {
        return "CREATE TABLE IF NOT EXISTS " + table
                + " (id bigint, position int, payload blob, PRIMARY KEY (id, position))";
    }

    static PreparedStatement prepareInsert(Connection connection, DataOptions data, String table) {
        return connection.prepare(data, "INSERT INTO " + table + " (id, position, payload) VALUES (?, ?, ?)");
    }

    Operation readRow(int partition, int row) {
        return checkRead(
                READ, selectRow.bind(layout.getKey(partition), row), checker.beginRead(partition, row, 1, false));
    }

    /** Reads rows {@code lowestRow} to {@code lowestRow + count - 1} in one page. */
    Operation readSlice(int partition, int lowestRow, int count, boolean reversed) {
        int firstRow = reversed ? lowestRow + count - 1 : lowestRow;
        return checkRead(
                reversed ? REVERSED_SLICE : SLICE,
                bindSlice(partition, firstRow, count, reversed),
                checker.beginRead(partition, firstRow, count, reversed));
    }

    /** Reads a whole partition, with one request for each page. */
    Operation readPartition(int partition, boolean reversed) {
        int firstRow = reversed ? layout.countRows(partition) - 1 : 0;
        BoundStatement statement = bindSlice(partition, firstRow, layout.countRows(partition), reversed);
        return readPage(statement.setPageSize(PAGE_ROW_COUNT), partition, layout.countRows(partition), reversed);
    }

    Operation writeRow(int partition, int row) {
        RowChecker.PendingWrite write = checker.beginWrite(partition, row);
        return checkWrites(WRITE, insertRow.bind(layout.getKey(partition), row, write.encodePayload()), List.of(write));
    }

    /** Writes the first {@code rowCount} rows of each of {@code partitions}; the batch is logged if there are several. */
    Operation writeBatch(int[] partitions, int rowCount) {
        boolean logged = partitions.length > 1;
        BatchStatementBuilder batch = BatchStatement.builder(logged ? BatchType.LOGGED : BatchType.UNLOGGED);
        List<RowChecker.PendingWrite> writes = new ArrayList<>();
        for (int partition : partitions) {
            for (int row = 0; row < rowCount; row++) {
                writes.add(checker.beginWrite(partition, row));
                batch.addStatement(insertRow.bind(
                        layout.getKey(partition), row, writes.getLast().encodePayload()));
            }
        }
        return checkWrites(logged ? LOGGED_BATCH : BATCH, batch.build(), writes);
    }

    Operation readUnprepared(int partition) {
        String cql = "SELECT position, payload FROM " + qualifiedTable + " WHERE id = " + layout.getKey(partition)
                + " AND position = 0";
        return checkRead(READ, routeStatement(cql, partition), checker.beginRead(partition, 0, 1, false));
    }

    Operation writeUnprepared(int partition) {
        RowChecker.PendingWrite write = checker.beginWrite(partition, 0);
        String cql = "INSERT INTO " + qualifiedTable + " (id, position, payload) VALUES (" + layout.getKey(partition)
                + ", 0, " + ByteUtils.toHexString(write.encodePayload()) + ")";
        return checkWrites(WRITE, routeStatement(cql, partition), List.of(write));
    }

    private Operation readPage(BoundStatement statement, int partition, int remainingCount, boolean reversed) {
        int firstRow = reversed ? remainingCount - 1 : layout.countRows(partition) - remainingCount;
        // One more than a page, so that a full page that wrongly claims to be the last is caught.
        RowChecker.PendingRead read =
                checker.beginRead(partition, firstRow, Math.min(remainingCount, PAGE_ROW_COUNT + 1), reversed);
        return Operation.withFollowUp(reversed ? REVERSED_PAGE : PAGE, statement, response -> {
            ByteBuffer pagingState = response.pagingState();
            read.checkPage(response.rows(), pagingState == null);
            int nextRemainingCount = remainingCount - response.rows().size();
            return pagingState == null || nextRemainingCount < 0
                    ? null
                    : readPage(statement.setPagingState(pagingState), partition, nextRemainingCount, reversed);
        });
    }

    private BoundStatement bindSlice(int partition, int firstRow, int count, boolean reversed) {
        return (reversed ? selectReversed : selectForward).bind(layout.getKey(partition), firstRow, count);
    }

    private SimpleStatement routeStatement(String cql, int partition) {
        return SimpleStatement.newInstance(cql)
                .setRoutingKeyspace(keyspace)
                .setRoutingKey(ByteBuffer.allocate(Long.BYTES).putLong(0, layout.getKey(partition)));
    }

    private static Operation checkRead(OperationType type, Statement<?> statement, RowChecker.PendingRead read) {
        return Operation.of(type, statement, response -> read.checkRows(response.rows()));
    }

    private static Operation checkWrites(
            OperationType type, Statement<?> statement, List<RowChecker.PendingWrite> writes) {
        return Operation.of(type, statement, _ -> writes.forEach(RowChecker.PendingWrite::acknowledge))
                .withErrorHandler(mayHaveApplied -> writes.forEach(write -> write.fail(mayHaveApplied)));
    }
}
