package io.rondo.cql.request;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.response.AuthSuccess;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.auth.Identity;
import io.rondo.cql.request.Transition.Await;
import io.rondo.cql.request.Transition.Respond;
import io.rondo.cql.syntax.RoleStatement;
import io.rondo.cql.system.SystemSchema;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs logins and changes of roles. A change that may revoke access succeeds once a new schema fence has reached every
 * majority. A node fetches the roles with the schema, so it then authorizes no statement under the old ones. Thread-safe.
 */
public final class RoleCommands {
    /** A fence restarts all writes in flight, and any role can raise one by changing its password. */
    private static final long UNPRIVILEGED_FENCE_DELAY_MICROS = 250_000;

    private final Environment environment;
    private final AccessControl accessControl;
    private final SharedCall<Boolean> revocationCheck;
    private final SharedCall<Boolean> superuserFence;
    private final SharedCall<Boolean> unprivilegedFence;

    RoleCommands(Environment environment, AccessControl accessControl, SchemaCommands schemaCommands) {
        this.environment = environment;
        this.accessControl = accessControl;
        revocationCheck = new SharedCall<>(
                new RevocationCheck(environment, accessControl)::fetchRevocations, environment.executor());
        superuserFence = new SharedCall<>(schemaCommands::raiseFence, environment.executor());
        unprivilegedFence = new SharedCall<>(
                schemaCommands::raiseFence, environment.executor().withDelay(UNPRIVILEGED_FENCE_DELAY_MICROS));
    }

    /** Creates or resets a superuser. For operators who are authenticated by other means. */
    public CompletableFuture<?> setSuperuser(String name, String password) {
        return accessControl.setSuperuser(name, password).thenCompose(_ -> fenceOldRoles(superuserFence));
    }

    /** The token is that of SASL PLAIN: an ignored authorization ID, the role and the password, separated by NUL. */
    Transition logIn(Request request) {
        Message message = request.getMessage();
        if (!(message instanceof AuthResponse response)) {
            throw CqlException.protocol("Expected AUTH_RESPONSE, but got opcode " + message.opcode);
        }
        String[] fields = response.token == null
                ? new String[0]
                : UTF_8.decode(response.token).toString().split("\0", -1);
        if (fields.length != 3) {
            throw CqlException.badCredentials("The credentials are not in the form of SASL PLAIN");
        }
        return new Await<>(
                revocationCheck
                        .joinNextRun()
                        .thenCompose(_ -> accessControl.logIn(fields[1], fields[2], request.getSession()::isClosed)),
                identity -> {
                    request.getSession().setIdentity(identity);
                    return new Respond(new AuthSuccess(null));
                });
    }

    Transition executeStatement(Request request, RoleStatement statement, @Nullable String keyspace) {
        Identity actor = request.getSession().getIdentity(accessControl);
        request.getAttempt().markRunning();
        StoredValue.Guard guard =
                statement instanceof RoleStatement.ListRoles || statement instanceof RoleStatement.ListPermissions
                        ? StoredValue.Guard.NONE
                        : request.getResendStage().createMetadataGuard(describeWithoutPassword(statement));
        return new Await<>(
                environment
                        .schema()
                        .refresh()
                        .thenCompose(schema -> accessControl.execute(
                                statement, actor, SystemSchema.createScope(schema.value(), keyspace), guard))
                        .thenCompose(result -> needsFence(statement)
                                ? fenceOldRoles(actor.isSuperuser() ? superuserFence : unprivilegedFence)
                                        .thenApply(_ -> result)
                                : CompletableFuture.completedFuture(result)),
                request.getAttempt()::setResult);
    }

    /** Null if {@code statement} has no password. */
    private static @Nullable String describeWithoutPassword(RoleStatement statement) {
        return switch (statement) {
            case RoleStatement.CreateRole create
            when create.options().password() != null -> "CREATE ROLE " + create.role();
            case RoleStatement.AlterRole alter when alter.options().password() != null -> "ALTER ROLE " + alter.role();
            default -> null;
        };
    }

    /**
     * True if the statement may revoke access, or widen what a status query must abort. It may change nothing, and yet repeat one
     * that has failed before its fence.
     */
    private static boolean needsFence(RoleStatement statement) {
        return switch (statement) {
            case RoleStatement.AlterRole _, RoleStatement.DropRole _, RoleStatement.ChangeMembership _ -> true;
            case RoleStatement.ChangePermissions change ->
                !change.isGrant() || change.permissions().contains(RoleStatement.Permission.MODIFY);
            case RoleStatement.CreateRole _, RoleStatement.ListRoles _, RoleStatement.ListPermissions _ -> false;
        };
    }

    private static CompletableFuture<?> fenceOldRoles(SharedCall<Boolean> fence) {
        return fence.joinNextRun().exceptionally(_ -> false).thenAccept(isCovered -> {
            if (!isCovered) {
                throw CqlException.writeTimeout("The roles were changed, but a majority of some range has not confirmed"
                        + " it. Its nodes may accept the previous grants and passwords; repeat the change");
            }
        });
    }
}
