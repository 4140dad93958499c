package io.rondo.protocol.backup;

import io.rondo.protocol.api.Command;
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
 * Advances the record in the metadata partition from which a restore resumes. The first {@code definition} that is not empty stays. The
 * command adds its ranges to the record if it has the same definition, and returns the record, which is encoded like the command.
 *
 * @param finishedRanges the bytes of a {@link BitSet}
 */
public record RestoreProgressCommand(int restoreId, byte[] definition, byte[] finishedRanges) implements Command {
    static final byte TAG = (byte) 0xF3;

    public static RestoreProgressCommand decode(byte[] encoded) {
        ByteReader buffer = new ByteReader(encoded, 1);
        return new RestoreProgressCommand(buffer.readInt(), buffer.readBytes(), buffer.readBytes());
    }

    @Override
    public long[] getTokens() {
        return new long[] {Ranges.METADATA_TOKEN};
    }

    @Override
    public List<Span> getReads() {
        return List.of(Span.ofKey(createKey()));
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        byte[] row = workspace.get(createKey());
        RestoreProgressCommand stored = row == null ? this : decode(row);
        if (definition.length == 0 || !Arrays.equals(definition, stored.definition)) {
            return stored.encode();
        }
        BitSet ranges = BitSet.valueOf(stored.finishedRanges);
        ranges.or(BitSet.valueOf(finishedRanges));
        byte[] merged = new RestoreProgressCommand(restoreId, definition, ranges.toByteArray()).encode();
        workspace.write(new Write.Put(createKey(), merged));
        return merged;
    }

    @Override
    public byte[] encode() {
        return new ByteWriter()
                .writeByte(TAG)
                .writeInt(restoreId)
                .writeBytes(definition)
                .writeBytes(finishedRanges)
                .toArray();
    }

    private byte[] createKey() {
        byte[] key = Keys.allocate(Ranges.METADATA_TOKEN, 1 + Integer.BYTES);
        ByteBuffer.wrap(key).position(Keys.TOKEN_LENGTH).put(TAG).putInt(restoreId);
        return key;
    }
}
