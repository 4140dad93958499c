package io.rondo.cql.auth;

import io.rondo.cql.CqlException;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A role.
 *
 * @param id random, so that the connections of a dropped role gain nothing from a new role with its name
 * @param parents the roles whose grants and superuser status this one inherits
 */
record Role(
        String name,
        long id,
        @Nullable PasswordHash password,
        boolean canLogin,
        boolean isSuperuser,
        Set<String> parents,
        Set<Grant> grants) {
    Role {
        parents = Set.copyOf(parents);
        grants = Set.copyOf(grants);
    }

    static Role create(String name) {
        if (name.isEmpty() || name.length() > 256 || name.indexOf('\0') >= 0) {
            throw CqlException.invalid("A role name must have 1 to 256 characters, none of them NUL");
        }
        return new Role(name, UUID.randomUUID().getLeastSignificantBits(), null, false, false, Set.of(), Set.of());
    }

    /** A null argument keeps the current value. */
    Role withOptions(
            @Nullable PasswordHash newPassword, @Nullable Boolean newCanLogin, @Nullable Boolean newIsSuperuser) {
        return new Role(
                name,
                id,
                newPassword == null ? password : newPassword,
                newCanLogin == null ? canLogin : newCanLogin,
                newIsSuperuser == null ? isSuperuser : newIsSuperuser,
                parents,
                grants);
    }

    Role editParents(Consumer<Set<String>> edit) {
        Set<String> newParents = new HashSet<>(parents);
        edit.accept(newParents);
        return new Role(name, id, password, canLogin, isSuperuser, newParents, grants);
    }

    Role editGrants(Consumer<Set<Grant>> edit) {
        Set<Grant> newGrants = new HashSet<>(grants);
        edit.accept(newGrants);
        return new Role(name, id, password, canLogin, isSuperuser, parents, newGrants);
    }
}
