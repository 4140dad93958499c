package io.rondo.cql.plan;

import io.rondo.cql.syntax.RoleStatement.Resource;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.List;

/**
 * The role that sends a request with an ID, or a status query.
 *
 * @param targets the tables that the statement names. For a transaction ID without one, all that the role may modify.
 */
public record Requester(Owner owner, List<Resource> targets) {
    /**
     * Whose requests a stored outcome decides: those of {@code role}, and those of any role that name a table in {@code scope}.
     *
     * @param scope resources that {@code role} may modify
     * @param readTables the other tables that its request names
     */
    public record Owner(String role, List<Resource> scope, List<Resource> readTables) {
        public static Owner read(ByteReader reader) {
            return new Owner(
                    reader.readString(),
                    reader.readList(Requester::readResource),
                    reader.readList(Requester::readResource));
        }

        public Owner withoutResources() {
            return new Owner(role, List.of(), List.of());
        }

        public void write(ByteWriter writer) {
            writer.writeString(role)
                    .writeList(scope, Requester::writeResource)
                    .writeList(readTables, Requester::writeResource);
        }

        public boolean hasAllKeyspaces() {
            return scope.stream().anyMatch(resource -> resource.keyspace() == null);
        }

        /** Whether {@code other} is the same role, with no resource outside {@link #scope}. */
        public boolean containsOwner(Owner other) {
            return role.equals(other.role) && other.scope.stream().allMatch(this::containsResource);
        }

        public boolean containsResource(Resource target) {
            return scope.stream().anyMatch(resource -> resource.contains(target));
        }

        public boolean overlapsResource(Resource target) {
            return target.keyspace() == null
                    || containsResource(target)
                    || scope.stream().anyMatch(target::contains);
        }
    }

    public static Requester read(ByteReader reader) {
        return new Requester(Owner.read(reader), reader.readList(Requester::readResource));
    }

    public void write(ByteWriter writer) {
        owner.write(writer);
        writer.writeList(targets, Requester::writeResource);
    }

    private static Resource readResource(ByteReader reader) {
        return new Resource(reader.readNullable(ByteReader::readString), reader.readNullable(ByteReader::readString));
    }

    private static void writeResource(ByteWriter writer, Resource resource) {
        writer.writeNullable(resource.keyspace(), ByteWriter::writeString)
                .writeNullable(resource.table(), ByteWriter::writeString);
    }
}
