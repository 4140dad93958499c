package io.rondo.simulator.cql;

import io.rondo.cql.command.RequestId;
import io.rondo.cql.horizon.Horizon;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.core.Invariant;

/** Checks each row that a compaction removes, without the production filter, before the other checks accept its absence. */
final class RemovalChecker {
    private RemovalChecker() {}

    static void checkRemoval(Cluster cluster, Row row) {
        Ranges ranges = cluster.getEnvironment().parameters().ranges();
        long token = Keys.getToken(row.key());
        long completeMicros = Timestamp.toClusterMicros(cluster.getChecker().getCompleteMicros(token));
        if (RequestId.isOutcomeKey(row.key())) {
            RequestId id = RequestId.ofOutcomeKey(row.key());
            boolean isInHorizon =
                    cluster.getChecker().listWrittenValues(Horizon.getKey(Horizon.getToken(ranges, token))).stream()
                            .anyMatch(horizon -> Horizon.decode(horizon).contains(id.getMillis()));
            Invariant.FINAL_STATUS.require(isInHorizon, "the outcome of %s is removed outside the horizon", id);
            Invariant.FINAL_STATUS.require(
                    id.isPastRetention(completeMicros),
                    "the outcome of %s is removed at the completeness %d",
                    id,
                    completeMicros);
        } else {
            ClockGaps gaps = cluster.getControlPlane().getTopology().clockGaps().selectEndedBy(completeMicros);
            Invariant.EXPIRY.require(
                    Partition.getTableId(row.key()) != Partition.NO_TABLE
                            && !StoredRow.decode(row.value(), completeMicros, gaps)
                                    .isLive(),
                    "a row is removed that has not expired at the completeness %d",
                    completeMicros);
        }
        cluster.getChecker().recordGarbage(row);
        cluster.countEvent(CqlEvent.ROW_COMPACTED, 1);
    }
}
