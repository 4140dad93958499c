package io.rondo.protocol.coordinator;

import io.rondo.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that an engine considers contended. Those that occur in one command form a group, whose lowest token is its <b>home
 * token</b>. All of this is a hint: engines that disagree only propose conflicting transactions.
 */
final class ContendedTokens {
    private static final class Hint {
        long expiryMicros;
        /** A lower token of the same group. The link expires separately, so a group splits once no command connects it. */
        long parentToken;

        long linkExpiryMicros = Long.MIN_VALUE;
    }

    private final Scheduler scheduler;
    private final long lifetimeMicros;
    private final Long2ObjectMap<Hint> hints = new Long2ObjectOpenHashMap<>();
    private Scheduler.Timer cleanupTimer = Scheduler.Timer.NONE;

    ContendedTokens(Scheduler scheduler, long lifetimeMicros) {
        this.scheduler = scheduler;
        this.lifetimeMicros = lifetimeMicros;
    }

    void markToken(long token) {
        hints.computeIfAbsent(token, _ -> new Hint()).expiryMicros = scheduler.getNowMicros() + lifetimeMicros;
        scheduleCleanup();
    }

    /** Marks {@code tokens}, and merges their groups with that of {@code otherToken}. */
    void markGroup(long[] tokens, long otherToken) {
        for (long token : tokens) {
            markToken(token);
        }
        mergeGroups(tokens, otherToken);
    }

    boolean containsAny(long[] tokens) {
        return findHomeToken(tokens) != Request.NO_HOME_TOKEN;
    }

    /** The lowest home token of the contended ones of {@code tokens}, or {@link Request#NO_HOME_TOKEN}. */
    long findHomeToken(long[] tokens) {
        long homeToken = Request.NO_HOME_TOKEN;
        for (long token : tokens) {
            homeToken = findHint(token) == null ? homeToken : Math.min(homeToken, getHomeToken(token));
        }
        return homeToken;
    }

    long[] selectContended(long[] tokens) {
        LongArrayList contendedTokens = new LongArrayList(tokens);
        contendedTokens.removeIf(token -> findHint(token) == null);
        return contendedTokens.toLongArray();
    }

    /** Merges the groups of the contended ones of {@code tokens} with that of {@code otherToken}, and returns the home token. */
    long mergeGroups(long[] tokens, long otherToken) {
        long homeToken = Math.min(getHomeToken(otherToken), findHomeToken(tokens));
        long[] contendedTokens = selectContended(tokens);
        for (long token : contendedTokens) {
            long previousHomeToken = getHomeToken(token);
            if (contendedTokens.length > 1 || previousHomeToken != homeToken) {
                linkToken(previousHomeToken, homeToken);
                linkToken(token, homeToken);
            }
        }
        return homeToken;
    }

    long getHomeToken(long token) {
        long homeToken = token;
        for (Hint hint = findHint(token);
                hint != null && scheduler.getNowMicros() < hint.linkExpiryMicros;
                hint = findHint(homeToken)) {
            homeToken = hint.parentToken;
        }
        return homeToken;
    }

    private void linkToken(long token, long parentToken) {
        Hint hint = findHint(token);
        if (hint != null && parentToken < token) {
            hint.parentToken = parentToken;
            hint.linkExpiryMicros = scheduler.getNowMicros() + lifetimeMicros;
        }
    }

    private @Nullable Hint findHint(long token) {
        Hint hint = hints.get(token);
        return hint != null && scheduler.getNowMicros() < hint.expiryMicros ? hint : null;
    }

    private void scheduleCleanup() {
        if (!cleanupTimer.isScheduled() && !hints.isEmpty()) {
            cleanupTimer = scheduler.schedule(lifetimeMicros, () -> {
                hints.values().removeIf(hint -> hint.expiryMicros <= scheduler.getNowMicros());
                scheduleCleanup();
            });
        }
    }
}
