package io.rondo.simulator.bench;

import static java.util.Objects.requireNonNull;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Replaces the payload of a player's only row, and increments its version. The encoding is the key, then the payload. */
final class PlayerCommand implements Command {
    static final int PLAYER_COUNT = 250_000;

    private static final int KEY_LENGTH = Keys.TOKEN_LENGTH + 16;
    private static final int PLAYER_OFFSET = KEY_LENGTH - Long.BYTES;
    private static final int PAYLOAD_LENGTH = 200;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final byte[] RESULT = {1};
    private static final byte[] TEMPLATE = new byte[KEY_LENGTH + PAYLOAD_LENGTH];

    static {
        new SplittableRandom(1).nextBytes(TEMPLATE);
    }

    private final byte[] encoded;
    private final long[] tokens;
    private final List<Span> reads;

    PlayerCommand(byte[] encoded) {
        this.encoded = encoded;
        this.tokens = new long[] {Keys.getToken(encoded)};
        this.reads = List.of(Span.ofKey(Arrays.copyOf(encoded, KEY_LENGTH)));
    }

    static PlayerCommand create(byte[] key) {
        byte[] encoded = TEMPLATE.clone();
        System.arraycopy(key, 0, encoded, 0, KEY_LENGTH);
        return new PlayerCommand(encoded);
    }

    static byte[] createKey(int player) {
        byte[] key = Keys.allocate(HashCommon.murmurHash3(player + 1L), KEY_LENGTH - Keys.TOKEN_LENGTH);
        LONG.set(key, PLAYER_OFFSET, (long) player);
        return key;
    }

    static int getPlayer(byte[] key) {
        return (int) (long) LONG.get(key, PLAYER_OFFSET);
    }

    static long getVersion(byte[] value) {
        return (long) LONG.get(value, 0);
    }

    static byte[] encodeVersion(long version) {
        byte[] value = new byte[Long.BYTES];
        LONG.set(value, 0, version);
        return value;
    }

    @Override
    public long[] getTokens() {
        return tokens;
    }

    @Override
    public List<Span> getReads() {
        return reads;
    }

    @Override
    public byte[] execute(Workspace workspace, long timestampMicros) {
        byte[] key = reads.getFirst().start();
        byte[] value = Arrays.copyOfRange(encoded, KEY_LENGTH - Long.BYTES, encoded.length);
        LONG.set(value, 0, getVersion(requireNonNull(workspace.get(key))) + 1);
        workspace.write(new Write.Put(key, value));
        return RESULT;
    }

    @Override
    public byte[] encode() {
        return encoded;
    }
}
