package io.rondo.workload.market;

import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rondo.workload.check.Violations;
import io.rondo.workload.load.Cluster;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.OperationType;
import io.rondo.workload.load.Workload;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Rounds in which all clients claim the same unowned row. It runs unchanged against Cassandra. */
public final class ClaimWorkload implements Workload {
    private static final OperationType CLAIM = OperationType.conditionalWrite("claim");

    private final DataOptions data;
    private final int claimantsPerRow;
    /** Part of each row's key, so that every run starts with unowned rows. */
    private final UUID runId = UUID.randomUUID();

    private final Violations violations = new Violations();
    private final ClaimChecker checker = new ClaimChecker(violations);
    private final AtomicLong nextClaimant = new AtomicLong();

    public ClaimWorkload(DataOptions data, int claimantsPerRow) {
        this.data = data;
        this.claimantsPerRow = claimantsPerRow;
    }

    @Override
    public String getName() {
        return "drop (claim)";
    }

    @Override
    public void setUp(Cluster cluster) {
        if (data.preload()) {
            cluster.createSchema(
                    data,
                    "CREATE TABLE IF NOT EXISTS $keyspace.claims (run uuid, id bigint, owner bigint, PRIMARY KEY ((run, id)))");
        }
    }

    @Override
    public Supplier<Operation> newOperationSource(Connection connection, SplittableRandom random) {
        PreparedStatement claim = connection.prepare(
                data, "UPDATE $keyspace.claims SET owner = ? WHERE run = ? AND id = ? IF owner = null");
        return () -> {
            long claimant = nextClaimant.getAndIncrement();
            long row = claimant / claimantsPerRow;
            return Operation.of(CLAIM, claim.bind(claimant, runId, row), response -> {
                        if (response.applied()) {
                            checker.checkAppliedClaim(row, claimant);
                        } else if (response.hasRows()) {
                            checker.checkRejectedClaim(row, claimant, response.findConditionValue());
                        }
                    })
                    .withErrorHandler(mayHaveApplied -> {
                        if (mayHaveApplied) {
                            checker.recordUnknownClaim(claimant);
                        }
                    });
        };
    }

    @Override
    public void checkFinalState(Cluster cluster) {
        int rowCount = Math.toIntExact(Math.ceilDiv(nextClaimant.get(), claimantsPerRow));
        cluster.runAll("check owners", rowCount, connection -> {
            PreparedStatement select =
                    connection.prepare(data, "SELECT owner FROM $keyspace.claims WHERE run = ? AND id = ?");
            return row -> Operation.of(
                    OperationType.BULK_READ,
                    select.bind(runId, (long) row),
                    response -> checker.checkFinalOwner(row, response.findLong(0)));
        });
    }

    @Override
    public Violations getViolations() {
        return violations;
    }
}
