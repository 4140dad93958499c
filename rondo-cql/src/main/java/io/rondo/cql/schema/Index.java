package io.rondo.cql.schema;

import io.rondo.cql.type.Values;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import java.util.UUID;

/**
 * A global secondary index on one column. Writes maintain it in every state. See journal/indexes.md.
 *
 * @param name unique in the keyspace
 * @param id the table ID under which its entries are stored
 * @param builderId the host ID of the node that runs the build unless it is down, or {@link #NO_BUILDER}
 */
public record Index(String name, int id, int columnId, boolean isUnique, State state, UUID builderId) {
    public static final UUID NO_BUILDER = new UUID(0, 0);

    /** Encoded by ordinal. */
    public enum State {
        /** Every live row has an entry. */
        READY,
        /** The rows that were written before the index was created may lack their entries. */
        BUILDING,
        /** A restore or a migration is writing rows without entries, so the build cannot start yet. */
        RESTORING
    }

    public boolean isReady() {
        return state == State.READY;
    }

    public Index withState(State newState) {
        return new Index(name, id, columnId, isUnique, newState, NO_BUILDER);
    }

    void write(ByteWriter writer) {
        writer.writeString(name)
                .writeVarint(id)
                .writeBoolean(isUnique)
                .writeByte(state.ordinal())
                .writeBytes(Values.ofUuid(builderId));
    }

    static Index read(ByteReader reader, int columnId) {
        return new Index(
                reader.readString(),
                reader.readVarint(),
                columnId,
                reader.readBoolean(),
                State.values()[reader.readByte()],
                Values.toUuid(reader.readBytes()));
    }
}
