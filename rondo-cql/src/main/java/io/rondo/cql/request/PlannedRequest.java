package io.rondo.cql.request;

import io.rondo.cql.activity.StatementLabel;
import io.rondo.cql.auth.Grant;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.schema.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement or a batch, resolved against one version of the schema. Immutable. */
sealed interface PlannedRequest permits PlannedStatement, PlannedBatch, PlannedLookup {
    /** Null unless the request reads or writes rows. */
    @Nullable
    Plan getPlan();

    long getSchemaVersion();

    /** The grants can depend on {@code hasRequestId}: whether the custom payload has an ID that the request must use. */
    List<Grant> getRequiredGrants(boolean hasRequestId);

    ResultMetadata.Cache getMetadataCache();

    boolean isWrite();

    /** The tables whose rows the request uses, and that are still being copied from their source. */
    default List<Table> getMigratingTables() {
        return List.of();
    }

    default StatementLabel getLabel() {
        return StatementLabel.Single.UNPLANNED;
    }
}
