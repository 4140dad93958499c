package io.rondo.workload.rows;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchStatementBuilder;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import io.rondo.workload.check.Payload;
import io.rondo.workload.check.RowChecker;
import io.rondo.workload.check.RowLayout;
import io.rondo.workload.check.Violations;
import io.rondo.workload.load.Cluster;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.FinishedWriters;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.Workload;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plain reads and writes of one {@link RowShape}. It runs unchanged against Cassandra. */
public final class RowWorkload implements Workload {
    private static final int PRELOAD_BATCH_ROW_COUNT = 50;

    private final DataOptions data;
    private final RowShape shape;
    private final RowLayout layout;
    private final String table;
    private final long writerId = FinishedWriters.generateWriterId();
    private final Violations violations = new Violations();
    private @Nullable RowChecker checker;

    public RowWorkload(DataOptions data, RowShape shape, int size) {
        this.data = data;
        this.shape = shape;
        this.layout = shape.getLayout(data.firstPlayer(), size);
        this.table = "$keyspace." + shape.name().toLowerCase(Locale.ROOT) + "_" + size;
    }

    @Override
    public String getName() {
        return shape.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    @Override
    public void setUp(Cluster cluster) {
        FinishedWriters writers = new FinishedWriters(cluster, data);
        if (data.preload()) {
            cluster.createSchema(data, RowOperations.getCreateStatement(table), FinishedWriters.CREATE_TABLE);
            writers.preload(layout.partitionCount() * countBatchesPerPartition(), this::preparePreload);
        }
        checker = new RowChecker(layout, writerId, writers.readWriters(), violations);
    }

    @Override
    public Supplier<Operation> newOperationSource(Connection connection, SplittableRandom random) {
        RowOperations operations = prepareOperations(connection);
        return () -> shape.chooseOperation(operations, layout, random);
    }

    @Override
    public void checkFinalState(Cluster cluster) {
        cluster.runAll("check rows", layout.partitionCount(), connection -> {
            RowOperations operations = prepareOperations(connection);
            return partition -> operations.readPartition(partition, false);
        });
        if (!requireNonNull(checker).hasUnknownWrites()) {
            new FinishedWriters(cluster, data).addWriter(writerId);
        }
    }

    @Override
    public Violations getViolations() {
        return violations;
    }

    private RowOperations prepareOperations(Connection connection) {
        return new RowOperations(connection, data, table, layout, requireNonNull(checker));
    }

    private int countBatchesPerPartition() {
        return Math.ceilDiv(layout.countRows(0), PRELOAD_BATCH_ROW_COUNT);
    }

    private IntFunction<Statement<?>> preparePreload(Connection connection, Payload payload) {
        PreparedStatement insert = RowOperations.prepareInsert(connection, data, table);
        return index -> {
            int partition = index / countBatchesPerPartition();
            int firstRow = index % countBatchesPerPartition() * PRELOAD_BATCH_ROW_COUNT;
            int endRow = Math.min(firstRow + PRELOAD_BATCH_ROW_COUNT, layout.countRows(0));
            BatchStatementBuilder batch = BatchStatement.builder(BatchType.UNLOGGED);
            for (int row = firstRow; row < endRow; row++) {
                batch.addStatement(
                        insert.bind(layout.getKey(partition), row, layout.encodePayload(payload, partition, row)));
            }
            return batch.build();
        };
    }
}
