package io.rondo.cql.auth;

import io.rondo.cql.CqlException;
import io.rondo.cql.StoredValue;
import io.rondo.cql.syntax.RoleStatement.Permission;
import io.rondo.cql.syntax.RoleStatement.Resource;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All roles of the cluster, ordered by name. */
record Roles(Map<String, Role> byName) {
    Roles {
        byName = Collections.unmodifiableMap(new TreeMap<>(byName));
    }

    static Roles of(Stream<Role> roles) {
        return new Roles(roles.collect(Collectors.toMap(Role::name, Function.identity(), (_, later) -> later)));
    }

    Stream<Role> stream() {
        return byName.values().stream();
    }

    Role getRole(String name) {
        Role role = byName.get(name);
        if (role == null) {
            throw CqlException.invalid("Role '" + name + "' does not exist");
        }
        return role;
    }

    Roles withRole(Role role) {
        return of(Stream.concat(stream(), Stream.of(role)));
    }

    /** {@code role} and every role that it inherits from. */
    List<Role> getAncestry(Role role) {
        List<Role> ancestry = new ArrayList<>(List.of(role));
        Set<String> seen = new HashSet<>(Set.of(role.name()));
        for (int index = 0; index < ancestry.size(); index++) {
            ancestry.get(index).parents().stream()
                    .sorted()
                    .filter(seen::add)
                    .map(this::getRole)
                    .forEach(ancestry::add);
        }
        return ancestry;
    }

    /** The stored form. The ordinals of {@link Permission} are part of it. */
    static final class Codec implements StoredValue.Codec<Roles> {
        @Override
        public int getFormatVersion() {
            return 1;
        }

        @Override
        public Roles getInitialValue() {
            return new Roles(Map.of());
        }

        @Override
        public void write(Roles roles, ByteWriter writer) {
            writer.writeList(roles.stream().toList(), (target, each) -> writeRole(each, target));
        }

        @Override
        public Roles read(ByteReader reader) {
            return of(reader.readList(Codec::readRole).stream());
        }

        private static void writeRole(Role role, ByteWriter writer) {
            PasswordHash password = role.password();
            writer.writeString(role.name()).writeLong(role.id()).writeBoolean(password != null);
            if (password != null) {
                writer.writeVarint(password.iterationCount())
                        .writeString(password.salt())
                        .writeString(password.digest());
            }
            writer.writeBoolean(role.canLogin())
                    .writeBoolean(role.isSuperuser())
                    .writeList(List.copyOf(role.parents()), (output, parent) -> output.writeString(parent))
                    .writeList(List.copyOf(role.grants()), (target, each) -> writeGrant(each, target));
        }

        private static Role readRole(ByteReader reader) {
            return new Role(
                    reader.readString(),
                    reader.readLong(),
                    reader.readBoolean()
                            ? new PasswordHash(reader.readVarint(), reader.readString(), reader.readString())
                            : null,
                    reader.readBoolean(),
                    reader.readBoolean(),
                    Set.copyOf(reader.readList(ByteReader::readString)),
                    Set.copyOf(reader.readList(Codec::readGrant)));
        }

        private static void writeGrant(Grant grant, ByteWriter writer) {
            List<String> path = Stream.concat(
                            Stream.ofNullable(grant.resource().keyspace()),
                            Stream.ofNullable(grant.resource().table()))
                    .toList();
            writer.writeByte(grant.permission().ordinal()).writeList(path, (output, name) -> output.writeString(name));
        }

        private static Grant readGrant(ByteReader reader) {
            Permission permission = Permission.values()[reader.readByte()];
            List<String> path = reader.readList(ByteReader::readString);
            return new Grant(
                    permission,
                    new Resource(path.isEmpty() ? null : path.getFirst(), path.size() < 2 ? null : path.getLast()));
        }
    }
}
