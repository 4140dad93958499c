package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeTarget;
import com.datastax.oss.protocol.internal.ProtocolConstants.SchemaChangeType;
import com.datastax.oss.protocol.internal.response.event.SchemaChangeEvent;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import io.rondo.cql.CqlException;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.auth.Identity;
import io.rondo.cql.ddl.SchemaDiff;
import io.rondo.cql.ddl.SchemaEditor;
import io.rondo.cql.plan.Result;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.RoleStatement;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.Statement;
import io.rondo.cql.system.ClusterView;
import io.rondo.cql.system.SystemSchema;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs DDL and TRUNCATE against the schema register. */
final class SchemaCommands {
    private static final long AGREEMENT_POLL_MILLIS = 10;
    private static final int AGREEMENT_POLL_COUNT = 800;

    private final Environment environment;

    SchemaCommands(Environment environment) {
        this.environment = environment;
    }

    void changeSchema(Request request, SchemaStatement statement, @Nullable String keyspace) {
        checkUserKeyspace(statement.getTarget(), keyspace);
        List<String> warnings = new ArrayList<>();
        var update = environment.schema().update(current -> {
            SchemaEditor editor = createEditor(current, keyspace);
            Schema changed = editor.apply(statement);
            warnings.clear();
            warnings.addAll(editor.getWarnings());
            return changed;
        });
        request.continueAfter(update, change -> {
            List<SchemaChangeEvent> events = SchemaDiff.compute(change.before(), change.after());
            if (events.isEmpty()) {
                request.respond(com.datastax.oss.protocol.internal.response.result.Void.INSTANCE, warnings);
                return;
            }
            SchemaChangeEvent event = events.getFirst();
            var _ = resetGrants(event, request.getSession()).whenComplete((_, error) -> {
                if (error != null) {
                    warnings.add("The schema changed, but its permissions may not have; check them with LIST ALL");
                }
                request.respond(
                        new SchemaChange(event.changeType, event.target, event.keyspace, event.object, null), warnings);
            });
        });
    }

    /** A node with the previous schema would still read and write the retired rows, so success waits for all nodes. */
    void truncate(Request request, Statement.Truncate statement, @Nullable String keyspace) {
        checkUserKeyspace(statement.table(), keyspace);
        request.continueAfter(
                environment
                        .schema()
                        .update(current -> createEditor(current, keyspace).truncateTable(statement.table())),
                _ -> awaitAgreement(request, environment.schema().getVersion(), AGREEMENT_POLL_COUNT));
    }

    private CompletableFuture<?> resetGrants(SchemaChangeEvent event, Session session) {
        AccessControl accessControl = environment.accessControl();
        if (accessControl == null
                || event.changeType.equals(SchemaChangeType.UPDATED)
                || event.target.equals(SchemaChangeTarget.TYPE)) {
            return CompletableFuture.completedFuture(true);
        }
        Identity creator =
                event.changeType.equals(SchemaChangeType.CREATED) ? session.getIdentity(accessControl) : null;
        return accessControl.resetGrants(new RoleStatement.Resource(event.keyspace, event.object), creator);
    }

    private void awaitAgreement(Request request, long version, int remainingPollCount) {
        List<InetSocketAddress> staleNodes = environment.cluster().getPeers().stream()
                .filter(peer -> peer.schemaVersion() < version)
                .map(ClusterView.Node::clientAddress)
                .toList();
        if (staleNodes.isEmpty()) {
            request.complete(Result.EMPTY);
        } else if (remainingPollCount == 0) {
            request.fail(CqlException.truncateError("The table was truncated, but the nodes " + staleNodes
                    + " have not confirmed it. Until they do, rows written through them are discarded."));
        } else {
            CompletableFuture.delayedExecutor(AGREEMENT_POLL_MILLIS, TimeUnit.MILLISECONDS, environment.executor())
                    .execute(request.guard(() -> awaitAgreement(request, version, remainingPollCount - 1)));
        }
    }

    private SchemaEditor createEditor(Schema schema, @Nullable String keyspace) {
        return new SchemaEditor(schema, keyspace, environment.cluster().getReplication());
    }

    private static void checkUserKeyspace(QualifiedName target, @Nullable String sessionKeyspace) {
        String keyspace = new SchemaScope(Schema.EMPTY, sessionKeyspace).getKeyspaceName(target);
        if (SystemSchema.isSystemKeyspace(keyspace)) {
            throw CqlException.unauthorized("The system keyspace '" + keyspace + "' cannot be changed");
        }
    }
}
