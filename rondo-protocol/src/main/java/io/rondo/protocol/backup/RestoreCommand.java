package io.rondo.protocol.backup;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Writes rows of a backup without reading. The end of the restore raises the schema fence, which stops a late one. */
public final class RestoreCommand implements Command {
    /** A restore starts with the first write of the schema register. */
    public static final long SCHEMA_VERSION = 1;

    private static final byte TAG = (byte) 0xF1;

    private final List<Write> writes;
    private final long schemaVersion;

    /** The event loop asks for them many times. */
    private final long[] tokens;

    public RestoreCommand(List<Write> writes, long schemaVersion) {
        this.writes = writes;
        this.schemaVersion = schemaVersion;
        this.tokens = writes.stream()
                .mapToLong(write -> Keys.getToken(write.key()))
                .distinct()
                .toArray();
    }

    public RestoreCommand(List<Write> writes) {
        this(writes, SCHEMA_VERSION);
    }

    /** Decodes the commands of a restore, and passes on all others to {@code other}. */
    public static CommandDecoder extendDecoder(CommandDecoder other) {
        return encoded -> switch (encoded.length == 0 ? 0 : encoded[0]) {
            case TAG -> new RestoreCommand(WriteBlocks.decode(Arrays.copyOfRange(encoded, 1, encoded.length)));
            case RestoreProgressCommand.TAG -> RestoreProgressCommand.decode(encoded);
            default -> other.decode(encoded);
        };
    }

    @Override
    public long[] getTokens() {
        return tokens;
    }

    @Override
    public List<Span> getReads() {
        return List.of();
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        writes.forEach(workspace::write);
        return new byte[0];
    }

    @Override
    public boolean addsData() {
        return true;
    }

    @Override
    public long getSchemaVersion() {
        return schemaVersion;
    }

    @Override
    public byte[] encode() {
        byte[] block = WriteBlocks.encode(writes);
        return ByteBuffer.allocate(1 + block.length).put(TAG).put(block).array();
    }
}
