package io.rondo.cql.schema;

import io.rondo.cql.CqlException;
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
 * @param coveredLossMicros the time of the latest recovery with data loss before its entries were written, 0, or {@link #INCOMPLETE}
 */
public record Index(
        String name, int id, int columnId, boolean isUnique, State state, UUID builderId, long coveredLossMicros) {
    public static final UUID NO_BUILDER = new UUID(0, 0);

    /** Precedes every loss, so that the index is also incomplete in a restored cluster, which has had none. */
    public static final long INCOMPLETE = -1;

    /** A flag in the byte of the state. Set only at the feature level of release 0.8.0. */
    private static final int HAS_COVERED_LOSS = 0x40;

    /** Encoded by ordinal. */
    public enum State {
        /** Every live row has an entry. */
        READY,
        /** The rows that were written before the index was created may lack their entries. */
        BUILDING,
        /** A restore or a migration is writing rows without entries, so the build cannot start yet. */
        RESTORING
    }

    public Index(String name, int id, int columnId, boolean isUnique, State state, UUID builderId) {
        this(name, id, columnId, isUnique, state, builderId, 0);
    }

    /** Whether a row may lack its entry, because {@code recover-range} has followed the build. */
    public boolean isIncomplete(long latestLossMicros) {
        return isReady() && coveredLossMicros < latestLossMicros;
    }

    public CqlException createIncompleteError() {
        return CqlException.invalid(
                "The index " + name + " may have lost entries in recover-range; drop it and create it again");
    }

    public Index withCoveredLoss(long lossMicros) {
        return new Index(name, id, columnId, isUnique, state, builderId, lossMicros);
    }

    public boolean isReady() {
        return state == State.READY;
    }

    public Index withState(State newState) {
        return new Index(name, id, columnId, isUnique, newState, NO_BUILDER, coveredLossMicros);
    }

    void write(ByteWriter writer) {
        writer.writeString(name)
                .writeVarint(id)
                .writeBoolean(isUnique)
                .writeByte(state.ordinal() | (coveredLossMicros == 0 ? 0 : HAS_COVERED_LOSS))
                .writeBytes(Values.ofUuid(builderId));
        if (coveredLossMicros != 0) {
            writer.writeLong(coveredLossMicros);
        }
    }

    static Index read(ByteReader reader, int columnId) {
        String name = reader.readString();
        int id = reader.readVarint();
        boolean isUnique = reader.readBoolean();
        int stateByte = reader.readByte();
        return new Index(
                name,
                id,
                columnId,
                isUnique,
                State.values()[stateByte & ~HAS_COVERED_LOSS],
                Values.toUuid(reader.readBytes()),
                (stateByte & HAS_COVERED_LOSS) == 0 ? 0 : reader.readLong());
    }
}
