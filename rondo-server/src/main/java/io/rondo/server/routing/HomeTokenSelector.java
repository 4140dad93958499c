package io.rondo.server.routing;

import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Workspace;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.List;

/**
 * Moves the hottest token of a multi-token command to the front, where the engine batches on it. Frequencies come from
 * a decaying sketch that all loops share without synchronization: a lost update only blurs an estimate.
 */
final class HomeTokenSelector {
    private static final int COUNTER_COUNT = 1 << 14;
    private static final int DECAY_INTERVAL = COUNTER_COUNT / 4;

    /** Below this count a token is not worth leaving the first one, to whose replica the driver has routed. */
    private static final int MIN_HOT_COUNT = 8;

    private final int[] counters = new int[COUNTER_COUNT];
    private int commandsSinceDecay;

    /** Returns {@code command}, or an equivalent one with reordered tokens. */
    Command reorder(Command command) {
        long[] tokens = command.getTokens();
        if (tokens.length < 2) {
            return command;
        }
        int homeIndex = 0;
        int thresholdCount = Math.max(MIN_HOT_COUNT, 2 * increment(tokens[0]));
        for (int index = 1; index < tokens.length; index++) {
            int count = increment(tokens[index]);
            if (count > thresholdCount) {
                homeIndex = index;
                thresholdCount = 2 * count;
            }
        }
        if (++commandsSinceDecay >= DECAY_INTERVAL) {
            commandsSinceDecay = 0;
            Arrays.setAll(counters, index -> counters[index] / 2);
        }
        if (homeIndex == 0) {
            return command;
        }
        long[] reordered = tokens.clone();
        reordered[0] = tokens[homeIndex];
        reordered[homeIndex] = tokens[0];
        return new ReorderedCommand(command, reordered);
    }

    private int increment(long token) {
        return ++counters[(int) HashCommon.mix(token) & (COUNTER_COUNT - 1)];
    }

    private record ReorderedCommand(Command original, long[] tokens) implements Command {
        @Override
        public long[] getTokens() {
            return tokens;
        }

        @Override
        public List<Span> getReads() {
            return original.getReads();
        }

        @Override
        public byte[] execute(Workspace workspace, long timestampMicros) {
            return original.execute(workspace, timestampMicros);
        }

        @Override
        public boolean isReadOnly() {
            return original.isReadOnly();
        }

        @Override
        public boolean startsTtl() {
            return original.startsTtl();
        }

        @Override
        public byte[] encode() {
            return original.encode();
        }

        @Override
        public long getSchemaVersion() {
            return original.getSchemaVersion();
        }
    }
}
