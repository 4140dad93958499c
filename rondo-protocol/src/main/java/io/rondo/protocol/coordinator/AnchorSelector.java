package io.rondo.protocol.coordinator;

import io.rondo.protocol.Settings;
import io.rondo.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.OptionalLong;

/**
 * Selects the anchor of a transaction from the recent multi-token commands of this engine. An anchor costs a round trip and protects one
 * token. So a transaction gets one only if a command combines a token with a far less used one, as a purchase in a drop does, and if many commands have that token. See
 * journal/anchors.md.
 */
final class AnchorSelector {
    /** The number of tokens at which a counting interval ends early. */
    private static final int MAX_TOKEN_COUNT = 4096;

    /** An anchor is in at least one of so many commands. Token-aware routing alone makes a loop's own tokens far more used than others. */
    private static final int MAX_COMMANDS_PER_USE = 16;

    private final Settings settings;
    private final Scheduler scheduler;

    // The number of commands on each token and in all, in the current counting interval and in the one before.
    private Long2IntOpenHashMap useCounts = new Long2IntOpenHashMap();
    private Long2IntOpenHashMap previousUseCounts = new Long2IntOpenHashMap();
    private int commandCount;
    private int previousCommandCount;
    private long intervalEndMicros;

    AnchorSelector(Settings settings, Scheduler scheduler) {
        this.settings = settings;
        this.scheduler = scheduler;
    }

    /** Counts the multi-token commands of {@code batch}. Returns the anchor that they need, or else {@code homeToken}, if all have it. */
    OptionalLong selectAnchorToken(List<Request> batch, OptionalLong homeToken) {
        startIntervalIfDue();
        commandCount += batch.size();
        for (Request request : batch) {
            for (long token : request.command.getTokens()) {
                useCounts.addTo(token, 1);
            }
        }
        for (Request request : batch) {
            OptionalLong token = findAnchorToken(request);
            if (isInEveryCommand(token, batch)) {
                return token;
            } else if (token.isPresent()) {
                break;
            }
        }
        return isInEveryCommand(homeToken, batch) ? homeToken : OptionalLong.empty();
    }

    private static boolean isInEveryCommand(OptionalLong token, List<Request> batch) {
        return token.isPresent() && Request.allHaveToken(batch, token.getAsLong());
    }

    /** The token that {@code request} needs as the anchor of its transaction, by the commands counted so far. */
    OptionalLong findAnchorToken(Request request) {
        long[] tokens = request.command.getTokens();
        if (tokens.length == 1) {
            return OptionalLong.empty();
        }
        long busiestToken = tokens[0];
        int maxUseCount = 0;
        int minUseCount = Integer.MAX_VALUE;
        for (long token : tokens) {
            int useCount = getUseCount(token);
            busiestToken = useCount > maxUseCount ? token : busiestToken;
            maxUseCount = Math.max(maxUseCount, useCount);
            minUseCount = Math.min(minUseCount, useCount);
        }
        return maxUseCount > (commandCount + previousCommandCount) / MAX_COMMANDS_PER_USE
                        && maxUseCount / Math.max(1, minUseCount) >= settings.anchorUseRatio()
                ? OptionalLong.of(busiestToken)
                : OptionalLong.empty();
    }

    private int getUseCount(long token) {
        return useCounts.get(token) + previousUseCounts.get(token);
    }

    /** Idle time starts no interval, so a drop keeps its anchor across a stall. */
    private void startIntervalIfDue() {
        long nowMicros = scheduler.getNowMicros();
        if (nowMicros < intervalEndMicros && useCounts.size() < MAX_TOKEN_COUNT) {
            return;
        }
        previousUseCounts = useCounts;
        previousCommandCount = commandCount;
        commandCount = 0;
        useCounts = new Long2IntOpenHashMap();
        intervalEndMicros = nowMicros + settings.requestTimeoutMicros() / 2;
    }
}
