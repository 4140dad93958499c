package io.rondo.cql.request;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.CqlException;
import io.rondo.cql.activity.StatementLabel;
import io.rondo.cql.auth.Grant;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.planner.Planner;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.protocol.api.Command;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The statements of a BATCH message, combined into one plan. Immutable. */
record PlannedBatch(
        Plan plan,
        long schemaVersion,
        List<Grant> requiredGrants,
        ResultMetadata.Cache metadataCache,
        StatementLabel getLabel,
        List<Table> getMigratingTables)
        implements PlannedRequest {
    static PlannedBatch combine(BatchMessage batch, List<PlannedStatement> statements) {
        for (int index = 0; index < statements.size(); index++) {
            BoundValues.checkCount(
                    statements.get(index).getVariables(),
                    batch.entries.get(index).values().length);
        }
        List<Plan> plans = new ArrayList<>(statements.size());
        List<StatementLabel> labels = new ArrayList<>();
        Set<Grant> grants = new LinkedHashSet<>();
        List<Table> migratingTables = List.of();
        for (PlannedStatement statement : statements) {
            if (!(statement.getStatement() instanceof DataStatement.Modification)) {
                throw CqlException.invalid(
                        "Statement " + plans.size() + " of the batch is not an INSERT, UPDATE or DELETE");
            }
            plans.add(requireNonNull(statement.getPlan()));
            if (labels.size() < StatementLabel.Batch.MAX_PART_COUNT && !labels.contains(statement.getLabel())) {
                labels.add(statement.getLabel());
            }
            grants.addAll(statement.getRequiredGrants(false));
            if (!statement.getMigratingTables().isEmpty()
                    && !migratingTables.containsAll(statement.getMigratingTables())) {
                migratingTables = Stream.concat(migratingTables.stream(), statement.getMigratingTables().stream())
                        .toList();
            }
        }
        long schemaVersion = statements.isEmpty()
                ? Command.ANY_SCHEMA_VERSION
                : statements.getFirst().getSchemaVersion();
        return new PlannedBatch(
                Planner.combine(batch.kind, plans),
                schemaVersion,
                List.copyOf(grants),
                new ResultMetadata.Cache(),
                new StatementLabel.Batch(labels),
                migratingTables);
    }

    @Override
    public Plan getPlan() {
        return plan;
    }

    @Override
    public long getSchemaVersion() {
        return schemaVersion;
    }

    @Override
    public List<Grant> getRequiredGrants(boolean hasRequestId) {
        return requiredGrants;
    }

    @Override
    public ResultMetadata.Cache getMetadataCache() {
        return metadataCache;
    }

    @Override
    public boolean isWrite() {
        return true;
    }
}
