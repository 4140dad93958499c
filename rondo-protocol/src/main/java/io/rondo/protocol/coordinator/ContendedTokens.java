package io.rondo.protocol.coordinator;

import io.rondo.protocol.message.HomeHint;
import io.rondo.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterable;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contended tokens that an engine knows of, as a replica, a sender or a home. A command belongs to the home of its <b>dominant</b>
 * tokens: the heaviest, and those of a comparable weight. Several dominant tokens of one command are linked into a group. Any other
 * contended token, such as the row of a drop, is its own home.
 *
 * <p>Only waiting commands renew a token or a link. Hints merge in any order, so engines that exchange them agree. No safety rule depends
 * on that. See journal/homes.md.
 */
final class ContendedTokens {
    /** Weights are comparable if their ratio is below this. */
    static final int DOMINANCE_RATIO = 4;

    /** Shorter queues differ by chance. */
    private static final int MIN_WEIGHT = 12;

    /** A member of a group stays contended with so many commands in each lifetime, at any round trip. */
    private static final int RENEWING_COMMANDS_PER_LIFETIME = 24;

    /** Single commands that connect many tokens have room for one in so many round trips on each token. */
    private static final int ROUND_TRIPS_PER_SINGLE_COMMAND = 4;

    private static final int PUBLICATIONS_PER_LIFETIME = 3;

    private static final class Entry {
        /** The weight falls linearly from this value, a lifetime before {@link #expiryMicros}, to 0. */
        double initialWeight;

        long expiryMicros;
        long homeToken;
        int linkWeight;
        long linkExpiryMicros = Long.MIN_VALUE;
        long nextPublicationMicros = Long.MIN_VALUE;
    }

    private final Scheduler scheduler;
    private final long lifetimeMicros;
    private final Long2ObjectMap<Entry> entries = new Long2ObjectOpenHashMap<>();
    private Scheduler.Timer cleanupTimer = Scheduler.Timer.NONE;

    ContendedTokens(Scheduler scheduler, long lifetimeMicros) {
        this.scheduler = scheduler;
        this.lifetimeMicros = lifetimeMicros;
    }

    void markToken(long token, int commandCount) {
        raiseWeight(token, Math.max(MIN_WEIGHT, commandCount), lifetimeMicros);
    }

    /** Like {@link #markToken}, but neither starts nor extends the contention. */
    void updateWeight(long token, int commandCount) {
        if (contains(token)) {
            raiseWeight(token, commandCount, 0);
        }
    }

    /** Whether {@code token} shares its commands with other contended tokens of a comparable weight. */
    boolean isInGroup(long token) {
        Entry entry = findEntry(token);
        return entry != null && isLinked(entry) && !hasOutgrownGroup(entry);
    }

    boolean contains(long token) {
        return findEntry(token) != null;
    }

    boolean containsAny(long[] tokens) {
        return getMaxWeight(tokens) > 0;
    }

    long[] selectContended(long[] tokens) {
        LongArrayList contendedTokens = new LongArrayList(tokens);
        contendedTokens.removeIf(token -> findEntry(token) == null);
        return contendedTokens.toLongArray();
    }

    /** The home token of a command on {@code tokens}, or {@link Request#NO_HOME_TOKEN}. */
    long findHomeToken(long[] tokens) {
        LongList dominantTokens = selectDominant(tokens);
        return dominantTokens.size() == 1 && hasOutgrownGroup(entries.get(dominantTokens.getLong(0)))
                ? dominantTokens.getLong(0)
                : selectHomeToken(dominantTokens);
    }

    /** Merges the dominant ones of {@code tokens} and their groups, if there are several. */
    void linkTokens(long[] tokens) {
        if (!containsAny(tokens)) {
            return;
        }
        LongList dominantTokens = selectDominant(tokens);
        long homeToken = selectHomeToken(dominantTokens);
        for (int index = 0; dominantTokens.size() > 1 && index < dominantTokens.size(); index++) {
            long token = dominantTokens.getLong(index);
            long groupToken = findGroupToken(token);
            if (groupToken != Request.NO_HOME_TOKEN && groupToken != homeToken) {
                linkToken(raiseWeight(groupToken, MIN_WEIGHT, lifetimeMicros), homeToken);
            }
            linkToken(entries.get(token), homeToken);
        }
    }

    /** Counts a command that a batch has served. Its {@code tokens} stay in their group while it serves more than single commands could. */
    void renewMembers(long[] tokens, long roundTripMicros) {
        long extensionMicros = Math.max(
                lifetimeMicros / RENEWING_COMMANDS_PER_LIFETIME, ROUND_TRIPS_PER_SINGLE_COMMAND * roundTripMicros);
        for (long token : selectDominant(tokens)) {
            if (isInGroup(token)) {
                long remainingMicros = entries.get(token).expiryMicros - scheduler.getNowMicros();
                raiseWeight(token, MIN_WEIGHT, Math.min(lifetimeMicros, remainingMicros + extensionMicros));
            }
        }
    }

    /** The dominant ones of {@code tokens} whose replicas should now get a hint from their home. */
    LongList selectUnpublished(long[] tokens) {
        LongList dominantTokens = selectDominant(tokens);
        dominantTokens.removeIf(token -> !tryStartPublication(entries.get(token)));
        return dominantTokens;
    }

    /** The hints for the contended ones of {@code tokens}. */
    List<HomeHint> createHints(LongIterable tokens) {
        List<HomeHint> hints = new ArrayList<>();
        long nowMicros = scheduler.getNowMicros();
        LongSet addedTokens = new LongOpenHashSet();
        for (long token : tokens) {
            Entry entry = findEntry(token);
            if (entry != null && addedTokens.add(token)) {
                hints.add(new HomeHint(
                        token,
                        (int) Math.max(1, getWeight(entry)),
                        entry.expiryMicros - nowMicros,
                        findGroupToken(token),
                        entry.linkWeight,
                        isLinked(entry) ? entry.linkExpiryMicros - nowMicros : 0));
            }
        }
        return hints;
    }

    /** {@code transitMicros} count toward the hint's age, or a home and its senders would renew it by returning it to each other. */
    void addHint(HomeHint hint, long transitMicros) {
        if (hint.remainingMicros() > transitMicros) {
            Entry entry = raiseWeight(hint.token(), hint.weight(), hint.remainingMicros() - transitMicros);
            if (hint.linkMicros() > transitMicros) {
                mergeLink(entry, hint.homeToken(), hint.linkWeight(), hint.linkMicros() - transitMicros);
            }
        }
    }

    private LongList selectDominant(long[] tokens) {
        double maxWeight = getMaxWeight(tokens);
        LongList dominantTokens = new LongArrayList(tokens.length);
        for (long token : tokens) {
            if (getWeight(findEntry(token)) * DOMINANCE_RATIO > maxWeight) {
                dominantTokens.add(token);
            }
        }
        return dominantTokens;
    }

    /** An existing group precedes a token without one, so a home changes only when groups merge. The lowest wins otherwise. */
    private long selectHomeToken(LongList dominantTokens) {
        long groupToken = Request.NO_HOME_TOKEN;
        long lowestToken = Request.NO_HOME_TOKEN;
        for (long token : dominantTokens) {
            groupToken = Math.min(groupToken, findGroupToken(token));
            lowestToken = Math.min(lowestToken, token);
        }
        return groupToken == Request.NO_HOME_TOKEN ? lowestToken : groupToken;
    }

    /** Follows the merges of groups, which lead to lower tokens. Returns {@link Request#NO_HOME_TOKEN} if {@code token} has no link. */
    private long findGroupToken(long token) {
        long groupToken = Request.NO_HOME_TOKEN;
        for (Entry entry = findEntry(token);
                entry != null && isLinked(entry) && entry.homeToken < groupToken;
                entry = findEntry(groupToken)) {
            groupToken = entry.homeToken;
        }
        return groupToken;
    }

    private Entry raiseWeight(long token, double weight, long remainingMicros) {
        Entry entry = entries.computeIfAbsent(token, _ -> new Entry());
        double maxWeight = Math.max(weight, getWeight(findEntry(token)));
        long nowMicros = scheduler.getNowMicros();
        entry.expiryMicros = Math.max(entry.expiryMicros, nowMicros + remainingMicros);
        entry.initialWeight = maxWeight * lifetimeMicros / Math.max(1, entry.expiryMicros - nowMicros);
        scheduleCleanup();
        return entry;
    }

    private void linkToken(Entry entry, long homeToken) {
        mergeLink(entry, homeToken, (int) Math.ceil(getWeight(entry)), lifetimeMicros);
    }

    private void mergeLink(Entry entry, long homeToken, int linkWeight, long remainingMicros) {
        long expiryMicros = scheduler.getNowMicros() + remainingMicros;
        boolean isNewHome = !isLinked(entry) || homeToken < entry.homeToken;
        if (isNewHome || (homeToken == entry.homeToken && expiryMicros > entry.linkExpiryMicros)) {
            entry.nextPublicationMicros = isNewHome ? Long.MIN_VALUE : entry.nextPublicationMicros;
            entry.homeToken = homeToken;
            entry.linkWeight = linkWeight;
            entry.linkExpiryMicros = expiryMicros;
        }
    }

    private boolean isLinked(Entry entry) {
        return scheduler.getNowMicros() < entry.linkExpiryMicros;
    }

    /** The row of a drop that starts among contended buyers has a comparable weight at first, and joins their group. */
    private boolean hasOutgrownGroup(Entry entry) {
        return getWeight(entry) >= (double) entry.linkWeight * DOMINANCE_RATIO;
    }

    private boolean tryStartPublication(Entry entry) {
        if (scheduler.getNowMicros() < entry.nextPublicationMicros) {
            return false;
        }
        entry.nextPublicationMicros = scheduler.getNowMicros() + lifetimeMicros / PUBLICATIONS_PER_LIFETIME;
        return true;
    }

    private double getMaxWeight(long[] tokens) {
        double maxWeight = 0;
        for (long token : tokens) {
            maxWeight = Math.max(maxWeight, getWeight(findEntry(token)));
        }
        return maxWeight;
    }

    private double getWeight(@Nullable Entry entry) {
        return entry == null
                ? 0
                : entry.initialWeight * (entry.expiryMicros - scheduler.getNowMicros()) / lifetimeMicros;
    }

    private @Nullable Entry findEntry(long token) {
        Entry entry = entries.get(token);
        return entry != null && scheduler.getNowMicros() < entry.expiryMicros ? entry : null;
    }

    private void scheduleCleanup() {
        if (!cleanupTimer.isScheduled() && !entries.isEmpty()) {
            cleanupTimer = scheduler.schedule(lifetimeMicros, () -> {
                entries.values().removeIf(entry -> entry.expiryMicros <= scheduler.getNowMicros());
                scheduleCleanup();
            });
        }
    }
}
