package io.rondo.membership.register;

import io.netty.buffer.ByteBuf;
import io.rondo.membership.message.Revision;
import io.rondo.membership.state.Encoding;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.CommandDecoder;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The compare-and-set of a register. The metadata partition holds a head row with the version, and a row for each
 * revision since the last snapshot, so that a write journals and replicates only its patch.
 */
public record RegisterWrite(RegisterName name, Revision revision) implements Command {
    private static final byte TAG = (byte) 0xF0;
    private static final long HEAD_VERSION = 0;

    /** Decodes this command, and passes on all others to {@code other}. */
    public static CommandDecoder extendDecoder(CommandDecoder other) {
        return encoded -> switch (encoded.length == 0 ? 0 : encoded[0]) {
            case TAG -> decodeBody(encoded, RegisterWrite::readFrom);
            case JointRegisterWrite.TAG -> decodeBody(encoded, JointRegisterWrite::readFrom);
            default -> other.decode(encoded);
        };
    }

    private static Command decodeBody(byte[] encoded, Function<ByteBuf, Command> reader) {
        return Encoding.decode(Arrays.copyOfRange(encoded, 1, encoded.length), reader);
    }

    static RegisterWrite readFrom(ByteBuf buffer) {
        return new RegisterWrite(RegisterName.values()[buffer.readByte()], Revision.readFrom(buffer));
    }

    /** The rows that bring a cache at {@code version} up to date. */
    static Span createSpanAfter(RegisterName name, long version) {
        return Span.ofInterval(createKey(name, version + 1), createKey(name, Long.MAX_VALUE));
    }

    static List<Revision> decodeRows(Page page) {
        return page.rows().stream()
                .map(row -> Encoding.decode(row.value(), Revision::readFrom))
                .toList();
    }

    static byte[] encodeResult(boolean isApplied) {
        return new byte[] {(byte) (isApplied ? 1 : 0)};
    }

    static boolean isApplied(byte[] result) {
        return result[0] != 0;
    }

    @Override
    public long[] getTokens() {
        return new long[] {Ranges.METADATA_TOKEN};
    }

    @Override
    public List<Span> getReads() {
        return List.of(Span.ofKey(createKey(name, HEAD_VERSION)));
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        boolean isApplicable = isApplicable(workspace);
        if (isApplicable) {
            storeRevision(workspace);
        }
        return encodeResult(isApplicable);
    }

    boolean isApplicable(Workspace workspace) {
        byte[] head = workspace.get(createKey(name, HEAD_VERSION));
        long currentVersion =
                head == null ? name.getInitialVersion() : ByteBuffer.wrap(head).getLong();
        // The writer's cache proves that the preceding version is committed. The head lags it only after a loss.
        return revision.version() > currentVersion;
    }

    void storeRevision(Workspace workspace) {
        byte[] headKey = createKey(name, HEAD_VERSION);
        byte[] key = createKey(name, revision.version());
        if (revision.isSnapshot()) {
            workspace.write(new Write.DeleteInterval(Keys.getSuccessor(headKey), key));
        }
        workspace.write(new Write.Put(key, Encoding.encode(revision::writeTo)));
        workspace.write(new Write.Put(
                headKey,
                ByteBuffer.allocate(Long.BYTES).putLong(revision.version()).array()));
    }

    @Override
    public byte[] encode() {
        return encodeCommand(TAG, this::writeTo);
    }

    static byte[] encodeCommand(byte tag, Consumer<ByteBuf> bodyWriter) {
        byte[] body = Encoding.encode(bodyWriter);
        return ByteBuffer.allocate(1 + body.length).put(tag).put(body).array();
    }

    void writeTo(ByteBuf buffer) {
        revision.writeTo(buffer.writeByte(name.ordinal()));
    }

    static byte[] createKey(RegisterName name, long version) {
        byte[] key = Keys.allocate(Ranges.METADATA_TOKEN, 2 + Long.BYTES);
        ByteBuffer.wrap(key)
                .position(Keys.TOKEN_LENGTH)
                .put(TAG)
                .put((byte) name.ordinal())
                .putLong(version);
        return key;
    }
}
