package io.rondo.cql.auth;

import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.status.StatusPlan;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.RoleStatement;
import io.rondo.cql.syntax.RoleStatement.Permission;
import io.rondo.cql.syntax.RoleStatement.Resource;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.Statement;
import io.rondo.cql.system.SystemSchema;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A permission on a resource: one that a role holds, or that a statement requires. */
public record Grant(Permission permission, Resource resource) {
    static final Resource ALL_KEYSPACES = new Resource(null, null);

    /** Held by every role that may modify some table. It cannot be granted by itself. */
    static final Grant MODIFY_ANY_TABLE = new Grant(Permission.MODIFY, new Resource(null, ""));

    /** The grants that {@code statement} requires, once planned in {@code scope}. The checks of a {@link RoleStatement} depend on the roles instead. */
    public static List<Grant> getRequired(Statement statement, SchemaScope scope) {
        Stream<Grant> revealed = scope.getRevealedTables().stream()
                .map(table -> new Grant(Permission.SELECT, new Resource(table.keyspace(), table.name())));
        return Stream.concat(streamRequired(statement, scope), revealed)
                .filter(grant -> !isPublic(grant))
                .distinct()
                .toList();
    }

    /** Adds to {@code required} what a request ID needs: even a transaction that only reads then stores its outcome. */
    public static List<Grant> extendForRequestId(
            List<Grant> required, Statement statement, boolean hasRequestIdPayload) {
        return statement instanceof DataStatement.Transaction transaction
                        && transaction.statements().isEmpty()
                        && (hasRequestIdPayload || transaction.using().requestId() != null)
                ? Stream.concat(required.stream(), Stream.of(MODIFY_ANY_TABLE)).toList()
                : required;
    }

    private static boolean isPublic(Grant grant) {
        String keyspace = grant.resource.keyspace();
        return grant.permission == Permission.SELECT
                && keyspace != null
                && SystemSchema.isSystemKeyspace(keyspace)
                && !keyspace.equals(SystemSchema.VIEWS_KEYSPACE);
    }

    private static Stream<Grant> streamRequired(Statement statement, SchemaScope scope) {
        return switch (statement) {
            // A status query aborts a request that has not run, and stores its answer.
            case DataStatement.Select select
            when StatusPlan.isTransactionsTable(
                    scope.getKeyspaceName(select.table()), select.table().name()) -> Stream.of(MODIFY_ANY_TABLE);
            case DataStatement.Select select
            when StatusPlan.hasStatusCall(select) -> Stream.of(onTable(Permission.MODIFY, select.table(), scope));
            case DataStatement.Select select -> Stream.of(onTable(Permission.SELECT, select.table(), scope));
            case DataStatement.Modification write -> Stream.of(onTable(Permission.MODIFY, write.table(), scope));
            case DataStatement composite -> composite.streamParts().flatMap(part -> streamRequired(part, scope));
            case Statement.Truncate truncate -> Stream.of(onTable(Permission.MODIFY, truncate.table(), scope));
            case SchemaStatement change -> Stream.ofNullable(findRequiredForChange(change, scope));
            case Statement.Use _, Statement.Describe _, RoleStatement _ -> Stream.of();
        };
    }

    private static @Nullable Grant findRequiredForChange(SchemaStatement statement, SchemaScope scope) {
        Resource keyspace = new Resource(scope.getKeyspaceName(statement.getTarget()), null);
        return switch (statement) {
            case SchemaStatement.CreateKeyspace _ -> new Grant(Permission.CREATE, ALL_KEYSPACES);
            case SchemaStatement.CreateTable _, SchemaStatement.CreateType _ -> new Grant(Permission.CREATE, keyspace);
            case SchemaStatement.AlterKeyspace _, SchemaStatement.AlterType _ -> new Grant(Permission.ALTER, keyspace);
            case SchemaStatement.DropKeyspace _, SchemaStatement.DropType _ -> new Grant(Permission.DROP, keyspace);
            case SchemaStatement.AlterTable alter -> onTable(Permission.ALTER, alter.table(), scope);
            case SchemaStatement.DropTable drop -> onTable(Permission.DROP, drop.table(), scope);
            case SchemaStatement.CreateIndex create -> onTable(Permission.ALTER, create.table(), scope);
            case SchemaStatement.DropIndex drop -> {
                Table table = scope.findIndexedTable(drop.index());
                yield table == null ? null : new Grant(Permission.ALTER, new Resource(table.keyspace(), table.name()));
            }
        };
    }

    private static Grant onTable(Permission permission, QualifiedName table, SchemaScope scope) {
        return new Grant(permission, new Resource(scope.getKeyspaceName(table), table.name()));
    }

    String formatResource() {
        if (equals(MODIFY_ANY_TABLE)) {
            return "any table";
        }
        if (resource.keyspace() == null) {
            return "<all keyspaces>";
        }
        return resource.table() == null
                ? "<keyspace " + resource.keyspace() + ">"
                : "<table " + resource.keyspace() + "." + resource.table() + ">";
    }
}
