package io.rondo.cql.auth;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Requester;
import io.rondo.cql.syntax.RoleStatement.Permission;
import io.rondo.cql.syntax.RoleStatement.Resource;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A logged-in role and what it may do under one version of the roles. Immutable. */
public final class Identity {
    private final String name;
    private final long roleId;
    private final long version;
    private final boolean isActive;
    private final boolean isSuperuser;
    private final Set<Grant> grants;

    Identity(String name, long roleId, Roles roles, long version) {
        this.name = name;
        this.roleId = roleId;
        this.version = version;
        Role role = roles.byName().get(name);
        List<Role> ancestry =
                role != null && role.id() == roleId && role.canLogin() ? roles.getAncestry(role) : List.of();
        isActive = !ancestry.isEmpty();
        isSuperuser = ancestry.stream().anyMatch(Role::isSuperuser);
        grants = ancestry.stream()
                .flatMap(ancestor -> ancestor.grants().stream())
                .flatMap(grant -> grant.permission() == Grant.MODIFY_ANY_TABLE.permission()
                        ? Stream.of(grant, Grant.MODIFY_ANY_TABLE)
                        : Stream.of(grant))
                .collect(Collectors.toSet());
    }

    public String getName() {
        return name;
    }

    public boolean isSuperuser() {
        return isSuperuser;
    }

    /** The error for the first of {@code required} that the role lacks, or null if it has them all. */
    public @Nullable CqlException findDenial(List<Grant> required) {
        if (!isActive) {
            return CqlException.unauthorized("Role '" + name + "' has been dropped or may no longer log in");
        }
        for (int index = 0; index < required.size(); index++) {
            Grant grant = required.get(index);
            if (!holds(grant)) {
                return CqlException.unauthorized("Role '" + name + "' has no " + grant.permission() + " permission on "
                        + grant.formatResource());
            }
        }
        return null;
    }

    /**
     * This role as the sender of a statement with a request ID that needs {@code required}. A status query finds the requests on
     * any table that the role may modify, and a write takes its ID only on those of them that it names.
     */
    public Requester createRequester(List<Grant> required, boolean isStatusQuery) {
        checkHolds(required);
        List<Resource> tables = required.stream()
                .filter(grant -> !grant.equals(Grant.MODIFY_ANY_TABLE))
                .map(Grant::resource)
                .distinct()
                .toList();
        List<Resource> scope =
                getModifiableResources(isStatusQuery ? grants.stream().map(Grant::resource) : tables.stream());
        List<Resource> readTables = tables.stream()
                .filter(table -> !holds(new Grant(Permission.MODIFY, table)))
                .toList();
        return new Requester(new Requester.Owner(name, scope, readTables), tables.isEmpty() ? scope : tables);
    }

    private List<Resource> getModifiableResources(Stream<Resource> candidates) {
        return holds(new Grant(Permission.MODIFY, Grant.ALL_KEYSPACES))
                ? List.of(Grant.ALL_KEYSPACES)
                : candidates
                        .distinct()
                        .filter(resource -> !resource.equals(Grant.MODIFY_ANY_TABLE.resource())
                                && holds(new Grant(Permission.MODIFY, resource)))
                        .toList();
    }

    void checkHolds(List<Grant> required) {
        CqlException denial = findDenial(required);
        if (denial != null) {
            throw denial;
        }
    }

    long getVersion() {
        return version;
    }

    Identity withRoles(Roles roles, long rolesVersion) {
        return new Identity(name, roleId, roles, rolesVersion);
    }

    private boolean holds(Grant grant) {
        return isSuperuser
                || grants.contains(grant)
                || grants.contains(new Grant(
                        grant.permission(), new Resource(grant.resource().keyspace(), null)))
                || grants.contains(new Grant(grant.permission(), Grant.ALL_KEYSPACES));
    }
}
