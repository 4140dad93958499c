package io.rondo.cql.auth;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.plan.Result;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.syntax.RoleStatement;
import io.rondo.cql.syntax.RoleStatement.Permission;
import io.rondo.cql.syntax.RoleStatement.Resource;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's view of the cluster's roles. There are none until {@link #setSuperuser} creates one. Thread-safe and
 * non-blocking; a future fails with a {@link CqlException} as its cause.
 */
public final class AccessControl {
    private static final int MAX_QUEUED_HASHES = 256;
    private static final int MAX_QUEUED_PASSWORD_CHANGES = 4;
    private static final int MAX_REMEMBERED_LOGINS = 10_000;

    private final StoredValue<Roles> roles;
    private final Executor hashExecutor;
    private final Semaphore hashPermits = new Semaphore(MAX_QUEUED_HASHES);

    /** The share of the hash queue for the statements of all roles but superusers. Any role may change its own password. */
    private final Semaphore passwordChangePermits = new Semaphore(MAX_QUEUED_PASSWORD_CHANGES);

    /** Lets applications reconnect by the thousand, also while wrong passwords fill the hash queue. */
    private final Cache<String, Boolean> verifiedFingerprints = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_REMEMBERED_LOGINS)
            .build();

    /**
     * Creates the view. Neither executor may reject tasks.
     *
     * @param executor runs short tasks
     * @param hashExecutor hashes passwords, which takes about 0.1 s each
     */
    public AccessControl(Register register, Executor executor, Executor hashExecutor) {
        roles = new StoredValue<>(register, new Roles.Codec(), executor);
        this.hashExecutor = hashExecutor;
    }

    /** Creates or resets a superuser. For operators who are authenticated by other means. */
    public CompletableFuture<?> setSuperuser(String name, String password) {
        return runHash(() -> PasswordHash.create(password))
                .thenCompose(hash -> roles.update(current -> current.withRole(
                        current.byName().getOrDefault(name, Role.create(name)).withOptions(hash, true, true))));
    }

    public CompletableFuture<?> refreshRoles() {
        return roles.refresh();
    }

    /**
     * Checks a login against the roles that this node knows. Hashes no password once {@code isAbandoned}, so that clients that
     * have given up do not delay the others.
     */
    public CompletableFuture<Identity> logIn(String name, String password, BooleanSupplier isAbandoned) {
        StoredValue.Snapshot<Roles> cached = roles.getSnapshot();
        if (isRemembered(findPassword(cached.value(), name), password)) {
            return CompletableFuture.completedFuture(createIdentity(name, cached));
        }
        return runHash(() -> {
            if (isAbandoned.getAsBoolean()) {
                throw CqlException.ofWriteFailure(Failure.PASSWORD_CHECKS);
            }
            return verify(name, password, roles.getSnapshot());
        });
    }

    /** {@code identity} under the newest roles that this node knows. */
    public Identity getCurrent(Identity identity) {
        if (identity.getVersion() == roles.getVersion()) {
            return identity;
        }
        StoredValue.Snapshot<Roles> snapshot = roles.getSnapshot();
        return identity.withRoles(snapshot.value(), snapshot.version());
    }

    /** Fails unless {@code identity} holds {@code required} under the cluster's current roles. */
    public CompletableFuture<?> authorize(Identity identity, List<Grant> required) {
        return roles.refresh().thenRun(() -> getCurrent(identity).checkHolds(required));
    }

    public CompletableFuture<Result> execute(
            RoleStatement statement, Identity actor, SchemaScope scope, StoredValue.Guard guard) {
        String password = switch (statement) {
            case RoleStatement.CreateRole create -> create.options().password();
            case RoleStatement.AlterRole alter -> alter.options().password();
            default -> null;
        };
        CompletableFuture<@Nullable PasswordHash> hash = password == null
                ? CompletableFuture.completedFuture(null)
                : hashIfPermitted(password, statement, actor, scope);
        PasswordChange passwordChange = password != null && statement instanceof RoleStatement.AlterRole alter
                ? new PasswordChange(
                        guard,
                        () -> findStoredHash(alter.role()),
                        stored -> runStatementHash(actor, () -> stored.matches(password)))
                : null;
        // The guard must also see a statement that fails, or another of its copies could apply later.
        return hash.handle((_, _) -> true)
                .thenCompose(_ -> roles.updateSnapshot(
                        current -> new RoleEditor(current.value(), actor, scope)
                                .apply(
                                        statement,
                                        passwordChange == null ? hash.join() : passwordChange.selectHash(hash.join())),
                        passwordChange == null ? guard : passwordChange))
                .thenApply(change -> new RoleEditor(change.before(), actor, scope).getResult(statement));
    }

    /**
     * The update that accompanies the creation or removal of {@code resource}. It revokes all grants in it, and gives
     * {@code creator} all permissions on it, unless that is null or a superuser.
     */
    public Register.Update createGrantReset(Resource resource, @Nullable Identity creator) {
        return roles.createUpdate(current -> {
            Roles revoked = removeGrants(current, resource);
            return creator == null ? revoked : addCreatorGrants(revoked, resource, creator);
        });
    }

    private static Roles removeGrants(Roles current, Resource resource) {
        return Roles.of(current.stream()
                .map(role -> role.editGrants(grants -> grants.removeIf(grant -> resource.contains(grant.resource())))));
    }

    private static Roles addCreatorGrants(Roles current, Resource resource, Identity creator) {
        Identity currentCreator = creator.withRoles(current, 0);
        // Its name may belong to another role by now.
        currentCreator.checkHolds(List.of());
        if (currentCreator.isSuperuser()) {
            return current;
        }
        List<Grant> added = Stream.of(Permission.values())
                .filter(permission -> RoleEditor.isApplicable(permission, resource))
                .map(permission -> new Grant(permission, resource))
                .toList();
        return Roles.of(current.stream()
                .map(role -> role.name().equals(creator.getName())
                        ? role.editGrants(grants -> grants.addAll(added))
                        : role));
    }

    private CompletableFuture<@Nullable PasswordHash> hashIfPermitted(
            String password, RoleStatement statement, Identity actor, SchemaScope scope) {
        return roles.refresh().thenCompose(snapshot -> {
            new RoleEditor(snapshot.value(), actor, scope).apply(statement, null);
            return runStatementHash(actor, () -> PasswordHash.create(password));
        });
    }

    private <T> CompletableFuture<T> runStatementHash(Identity actor, Supplier<T> task) {
        return actor.isSuperuser() ? runHash(task) : runWithPermit(passwordChangePermits, () -> runHash(task));
    }

    private @Nullable PasswordHash findStoredHash(String name) {
        Role role = roles.getSnapshot().value().byName().get(name);
        return role == null ? null : role.password();
    }

    private Identity verify(String name, String password, StoredValue.Snapshot<Roles> snapshot) {
        PasswordHash hash = findPassword(snapshot.value(), name);
        if (!isRemembered(hash, password) && !hash.matches(password)) {
            throw CqlException.badCredentials("The role name or the password is incorrect");
        }
        verifiedFingerprints.put(hash.computeFingerprint(password), true);
        return createIdentity(name, snapshot);
    }

    private boolean isRemembered(PasswordHash hash, String password) {
        return verifiedFingerprints.getIfPresent(hash.computeFingerprint(password)) != null;
    }

    private static PasswordHash findPassword(Roles roles, String name) {
        Role role = roles.byName().get(name);
        return role == null || !role.canLogin() || role.password() == null ? PasswordHash.NONE : role.password();
    }

    private static Identity createIdentity(String name, StoredValue.Snapshot<Roles> snapshot) {
        return new Identity(name, snapshot.value().getRole(name).id(), snapshot.value(), snapshot.version());
    }

    private <T> CompletableFuture<T> runHash(Supplier<T> task) {
        return runWithPermit(hashPermits, () -> CompletableFuture.supplyAsync(task, hashExecutor));
    }

    private static <T> CompletableFuture<T> runWithPermit(Semaphore permits, Supplier<CompletableFuture<T>> task) {
        if (!permits.tryAcquire()) {
            return CompletableFuture.failedFuture(CqlException.ofWriteFailure(Failure.PASSWORD_CHECKS));
        }
        return task.get().whenComplete((_, _) -> permits.release());
    }
}
