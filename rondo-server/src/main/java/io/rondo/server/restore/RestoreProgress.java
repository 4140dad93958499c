package io.rondo.server.restore;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The record in the metadata partition from which a restore resumes, and the command that advances it. The first {@code definition} that is
 * not empty stays. The command adds its ranges to the record if it has the same definition, and returns the record.
 *
 * @param tableId that of {@link RowSelection#newTableId}
 * @param definition opaque to the nodes
 * @param finishedRanges the bytes of a {@link BitSet} of the archive's ranges
 */
public record RestoreProgress(int tableId, byte[] definition, byte[] finishedRanges) {
    private static final byte TAG = (byte) 0xF3;

    /** Decodes the command, and passes on all others to {@code other}. */
    public static CommandDecoder extendDecoder(CommandDecoder other) {
        return encoded ->
                encoded.length > 0 && encoded[0] == TAG ? decode(encoded).toCommand() : other.decode(encoded);
    }

    static RestoreProgress decode(byte[] encoded) {
        ByteReader buffer = new ByteReader(encoded, 1);
        return new RestoreProgress(buffer.readInt(), buffer.readBytes(), buffer.readBytes());
    }

    Command toCommand() {
        byte[] key = Keys.allocate(Ranges.METADATA_TOKEN, 1 + Integer.BYTES);
        ByteBuffer.wrap(key).position(Keys.TOKEN_LENGTH).put(TAG).putInt(tableId);
        return new Update(key, this);
    }

    private byte[] encode() {
        return new ByteWriter()
                .writeByte(TAG)
                .writeInt(tableId)
                .writeBytes(definition)
                .writeBytes(finishedRanges)
                .toArray();
    }

    private record Update(byte[] key, RestoreProgress progress) implements Command {
        @Override
        public long[] getTokens() {
            return new long[] {Ranges.METADATA_TOKEN};
        }

        @Override
        public List<Span> getReads() {
            return List.of(Span.ofKey(key));
        }

        @Override
        public byte[] execute(Workspace workspace, long timestampMicros) {
            byte[] row = workspace.get(key);
            RestoreProgress stored = row == null ? progress : decode(row);
            if (progress.definition.length == 0 || !Arrays.equals(progress.definition, stored.definition)) {
                return stored.encode();
            }
            BitSet ranges = BitSet.valueOf(stored.finishedRanges);
            ranges.or(BitSet.valueOf(progress.finishedRanges));
            byte[] merged = new RestoreProgress(progress.tableId, progress.definition, ranges.toByteArray()).encode();
            workspace.write(new Write.Put(key, merged));
            return merged;
        }

        @Override
        public byte[] encode() {
            return progress.encode();
        }
    }
}
