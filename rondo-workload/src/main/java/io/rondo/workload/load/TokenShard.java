package io.rondo.workload.load;

import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3TokenFactory;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** One of {@code count} equal, contiguous parts of the token ring. Its players live on few nodes. */
public record TokenShard(int index, int count) {
    public static final TokenShard WHOLE_RING = new TokenShard(0, 1);

    private static final Pattern SYNTAX = Pattern.compile("(\\d{1,9})/(\\d{1,9})");
    private static final Murmur3TokenFactory TOKEN_FACTORY = new Murmur3TokenFactory();

    public TokenShard {
        LoadOptions.requireRange("shard count", count, 1, 65_536);
        LoadOptions.requireRange("shard index", index, 0, count - 1L);
    }

    /** Parses {@code INDEX/COUNT}. */
    public static TokenShard parse(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("The token shard must be INDEX/COUNT, but is '" + text + "'");
        }
        return new TokenShard(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    }

    /** Returns those players of {@code data} whose tokens are in this shard, in the order of their IDs. */
    public Players selectPlayers(DataOptions data) {
        if (count == 1) {
            return new Players(data.playerCount(), player -> data.firstPlayer() + player);
        }
        long[] ids = LongStream.range(data.firstPlayer(), data.firstPlayer() + data.playerCount())
                .filter(this::containsPlayer)
                .toArray();
        LoadOptions.requireRange("player count of the shard", ids.length, 2, data.playerCount());
        return new Players(ids.length, player -> ids[player]);
    }

    private boolean containsPlayer(long id) {
        Murmur3Token token = (Murmur3Token)
                TOKEN_FACTORY.hash(ByteBuffer.allocate(Long.BYTES).putLong(0, id));
        return Math.unsignedMultiplyHigh(token.getValue() - Long.MIN_VALUE, count) == index;
    }
}
