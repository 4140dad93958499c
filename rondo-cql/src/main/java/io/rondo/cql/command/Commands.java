package io.rondo.cql.command;

import io.rondo.cql.history.CheckableWrite;
import io.rondo.cql.history.CheckedCommand;
import io.rondo.cql.metadata.StatementGroupCommand;
import io.rondo.cql.row.Cell;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;

/** The first byte of each encoded command, and the decoder. A changed format takes a new tag, and none of the {@link RetiredCommands}. */
public final class Commands {
    static final int READ = 2;
    static final int STATUS = 8;
    static final int PRUNE = 10;
    static final int BOUNDED_WRITE = 11;

    static final int BOUNDED = 12;
    static final int TTL_CLAMPING_RECLAIM = 13;
    static final int HORIZON = 14;

    // The commands of the packages history, metadata and receipt have the tags from 20 to 24.

    private Commands() {}

    /** The {@link io.rondo.protocol.api.CommandDecoder} of CQL. */
    public static Command decode(byte[] encoded) {
        ByteReader reader = new ByteReader(encoded);
        int tag = reader.readByte();
        return switch (tag) {
            case BOUNDED_WRITE -> WriteCommand.read(reader, encoded);
            case CheckedCommand.TAG, CheckedCommand.RELEASE_07_TAG ->
                CheckedCommand.read(reader, encoded, Commands::decodeCheckableWrite);
            case StatementGroupCommand.TAG, StatementGroupCommand.RECEIPT_KEY_TAG ->
                StatementGroupCommand.read(reader, tag);
            case BOUNDED -> BoundedCommand.read(reader);
            case READ -> ReadCommand.read(reader);
            case STATUS -> StatusCommand.read(reader);
            case TTL_CLAMPING_RECLAIM -> ReclaimCommand.read(reader, true);
            case HORIZON -> HorizonCommand.read(reader);
            case PRUNE -> PruneCommand.read(reader);
            default -> RetiredCommands.decode(tag, reader, encoded);
        };
    }

    private static CheckableWrite decodeCheckableWrite(byte[] encoded) {
        if (encoded.length > 0
                && encoded[0] != CheckedCommand.TAG
                && encoded[0] != CheckedCommand.RELEASE_07_TAG
                && decode(encoded) instanceof WriteCommand write) {
            return new ProgramProperties(write);
        }
        throw new IllegalArgumentException("The command inside a checked command is no write");
    }

    static void writeIds(int[] ids, ByteWriter writer) {
        writer.writeVarint(ids.length);
        for (int id : ids) {
            writer.writeVarint(id - Cell.EXACT_CLUSTERING);
        }
    }

    static int[] readIds(ByteReader reader) {
        int[] ids = new int[reader.readCount()];
        for (int index = 0; index < ids.length; index++) {
            ids[index] = reader.readVarint() + Cell.EXACT_CLUSTERING;
        }
        return ids;
    }
}
