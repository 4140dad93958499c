package io.rondo.cql.syntax;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A statement about roles and permissions. */
public sealed interface RoleStatement extends Statement {
    /** Null means that the statement does not set the option. */
    record Options(
            @Nullable String password,
            @Nullable Boolean canLogin,
            @Nullable Boolean isSuperuser) {
        @Override
        public String toString() {
            return "Options[canLogin=" + canLogin + ", isSuperuser=" + isSuperuser + "]";
        }
    }

    enum Permission {
        CREATE,
        ALTER,
        DROP,
        SELECT,
        MODIFY,
        AUTHORIZE
    }

    /** All keyspaces if {@code keyspace} and {@code table} are null, else a keyspace or a table. */
    record Resource(@Nullable String keyspace, @Nullable String table) {
        /** Whether {@code inner} is this resource or lies in it. */
        public boolean contains(Resource inner) {
            return keyspace == null
                    || (keyspace.equals(inner.keyspace) && (table == null || table.equals(inner.table)));
        }
    }

    record CreateRole(String role, boolean isConditional, Options options) implements RoleStatement {}

    record AlterRole(String role, boolean isConditional, Options options) implements RoleStatement {}

    record DropRole(String role, boolean isConditional) implements RoleStatement {}

    /** GRANT or REVOKE of permissions. */
    record ChangePermissions(boolean isGrant, Set<Permission> permissions, Resource resource, String role)
            implements RoleStatement {}

    /** GRANT or REVOKE of {@code parent}, whose permissions {@code role} inherits. */
    record ChangeMembership(boolean isGrant, String parent, String role) implements RoleStatement {}

    record ListRoles(@Nullable String role) implements RoleStatement {}

    record ListPermissions(
            Set<Permission> permissions,
            @Nullable Resource resource,
            @Nullable String role) implements RoleStatement {}
}
