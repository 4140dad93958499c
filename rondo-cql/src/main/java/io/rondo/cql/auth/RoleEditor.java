package io.rondo.cql.auth;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Result;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.RoleStatement;
import io.rondo.cql.syntax.RoleStatement.Permission;
import io.rondo.cql.syntax.RoleStatement.Resource;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Values;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks and evaluates the {@link RoleStatement}s of one role against one version of the roles. */
final class RoleEditor {
    private static final List<ColumnSpec> ROLE_COLUMNS = List.of(
            createColumn("role", NativeType.TEXT),
            createColumn("super", NativeType.BOOLEAN),
            createColumn("login", NativeType.BOOLEAN));
    private static final List<ColumnSpec> GRANT_COLUMNS = Stream.of("role", "username", "resource", "permission")
            .map(name -> createColumn(name, NativeType.TEXT))
            .toList();

    private final Roles roles;
    private final Identity actor;
    private final SchemaScope scope;

    RoleEditor(Roles roles, Identity actor, SchemaScope scope) {
        this.roles = roles;
        this.actor = actor.withRoles(roles, 0);
        this.scope = scope;
        this.actor.checkHolds(List.of());
    }

    /** The roles after {@code statement}, whose password, if it has one, hashes to {@code password}. */
    Roles apply(RoleStatement statement, @Nullable PasswordHash password) {
        Roles result = switch (statement) {
            case RoleStatement.CreateRole create -> createRole(create, password);
            case RoleStatement.AlterRole alter -> alterRole(alter, password);
            case RoleStatement.DropRole drop -> dropRole(drop);
            case RoleStatement.ChangeMembership change -> changeMembership(change);
            case RoleStatement.ChangePermissions change -> changePermissions(change);
            case RoleStatement.ListRoles _, RoleStatement.ListPermissions _ -> roles;
        };
        if (actor.isSuperuser() && !actor.withRoles(result, 0).isSuperuser()) {
            throw CqlException.unauthorized(
                    "Role '" + actor.getName() + "' cannot remove its own login or superuser status");
        }
        return result;
    }

    Result getResult(RoleStatement statement) {
        return switch (statement) {
            case RoleStatement.ListRoles list ->
                Result.Rows.of(
                        ROLE_COLUMNS,
                        getVisibleRoles(list.role())
                                .map(role -> Stream.of(
                                        Values.ofText(role.name()),
                                        Values.ofBoolean(role.isSuperuser()),
                                        Values.ofBoolean(role.canLogin()))));
            case RoleStatement.ListPermissions list -> listPermissions(list);
            default -> Result.EMPTY;
        };
    }

    private Roles createRole(RoleStatement.CreateRole statement, @Nullable PasswordHash password) {
        checkSuperuser("create roles");
        if (!roles.byName().containsKey(statement.role())) {
            return roles.withRole(Role.create(statement.role())
                    .withOptions(
                            password,
                            statement.options().canLogin(),
                            statement.options().isSuperuser()));
        }
        if (!statement.isConditional()) {
            throw CqlException.invalid("Role '" + statement.role() + "' already exists");
        }
        return roles;
    }

    private Roles alterRole(RoleStatement.AlterRole statement, @Nullable PasswordHash password) {
        RoleStatement.Options options = statement.options();
        if (!statement.role().equals(actor.getName()) || options.canLogin() != null || options.isSuperuser() != null) {
            checkSuperuser("change more than its own password");
        }
        return statement.isConditional() && !roles.byName().containsKey(statement.role())
                ? roles
                : roles.withRole(roles.getRole(statement.role())
                        .withOptions(password, options.canLogin(), options.isSuperuser()));
    }

    private Roles dropRole(RoleStatement.DropRole statement) {
        checkSuperuser("drop roles");
        String name = statement.isConditional()
                ? statement.role()
                : roles.getRole(statement.role()).name();
        return Roles.of(roles.stream()
                .filter(role -> !role.name().equals(name))
                .map(role -> role.editParents(parents -> parents.remove(name))));
    }

    private Roles changeMembership(RoleStatement.ChangeMembership statement) {
        checkSuperuser("grant and revoke roles");
        Role role = roles.getRole(statement.role());
        Role parent = roles.getRole(statement.parent());
        if (!statement.isGrant()) {
            return roles.withRole(role.editParents(parents -> parents.remove(parent.name())));
        }
        if (roles.getAncestry(parent).contains(role)) {
            throw CqlException.invalid("Role '" + parent.name() + "' is already a member of '" + role.name() + "'");
        }
        return roles.withRole(role.editParents(parents -> parents.add(parent.name())));
    }

    private Roles changePermissions(RoleStatement.ChangePermissions statement) {
        Resource resource = resolveResource(statement.resource());
        List<Grant> changed = statement.permissions().stream()
                .filter(permission -> isApplicable(permission, resource))
                .map(permission -> new Grant(permission, resource))
                .toList();
        if (changed.isEmpty()) {
            throw CqlException.invalid("The CREATE permission does not apply to a table");
        }
        actor.checkHolds(List.of(new Grant(Permission.AUTHORIZE, resource)));
        actor.checkHolds(changed);
        return roles.withRole(roles.getRole(statement.role())
                .editGrants(
                        statement.isGrant()
                                ? grants -> grants.addAll(changed)
                                : grants -> changed.forEach(grants::remove)));
    }

    static boolean isApplicable(Permission permission, Resource resource) {
        return permission != Permission.CREATE || resource.table() == null;
    }

    private Result listPermissions(RoleStatement.ListPermissions statement) {
        Resource resource = statement.resource() == null ? null : resolveResource(statement.resource());
        Stream<Stream<String>> rows = getVisibleRoles(statement.role())
                .flatMap(role -> role.grants().stream()
                        .filter(grant -> statement.permissions().contains(grant.permission())
                                && (resource == null || grant.resource().contains(resource)))
                        .sorted(Comparator.comparing(Grant::formatResource).thenComparing(Grant::permission))
                        .map(grant -> Stream.of(
                                role.name(),
                                role.name(),
                                grant.formatResource(),
                                grant.permission().name())));
        return Result.Rows.of(GRANT_COLUMNS, rows.map(row -> row.map(Values::ofText)));
    }

    private Stream<Role> getVisibleRoles(@Nullable String name) {
        if (name == null && actor.isSuperuser()) {
            return roles.stream();
        }
        List<Role> own = roles.getAncestry(roles.getRole(actor.getName()));
        if (name != null && own.stream().noneMatch(role -> role.name().equals(name))) {
            checkSuperuser("list other roles");
        }
        return (name == null ? own : roles.getAncestry(roles.getRole(name))).stream();
    }

    private Resource resolveResource(Resource resource) {
        if (resource.table() != null) {
            Table table = scope.getTable(new QualifiedName(resource.keyspace(), resource.table()));
            return new Resource(table.keyspace(), table.name());
        }
        return resource.keyspace() == null
                ? resource
                : new Resource(scope.getKeyspace(resource.keyspace()).name(), null);
    }

    private void checkSuperuser(String action) {
        if (!actor.isSuperuser()) {
            throw CqlException.unauthorized("Role '" + actor.getName() + "' must be a superuser to " + action);
        }
    }

    private static ColumnSpec createColumn(String name, DataType type) {
        return new ColumnSpec("system", "roles", name, type);
    }
}
