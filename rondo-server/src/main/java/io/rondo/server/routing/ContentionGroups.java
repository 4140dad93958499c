package io.rondo.server.routing;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;

/**
 * Groups the tokens that contended multi-token commands connect, so that one event loop coordinates each group. A chain of
 * conflicts then has one transaction for each node, not for each event loop. All loops share the table without
 * synchronization: a lost update only leaves a command on another loop. See journal/contention.md.
 */
final class ContentionGroups {
    static final long LIFETIME_MICROS = 1_500_000;
    private static final int SLOT_COUNT = 1 << 12;

    private record Member(long token, long homeToken, long expiryMicros) {}

    private final @Nullable Member[] members = new Member[SLOT_COUNT];

    /** Merges {@code tokens} into one group, for {@link #LIFETIME_MICROS}. */
    void recordContention(long[] tokens, long defaultToken, long nowMicros) {
        long homeToken = getHomeToken(tokens, defaultToken, nowMicros);
        for (long token : tokens) {
            members[getSlotIndex(token)] = new Member(token, homeToken, nowMicros + LIFETIME_MICROS);
        }
    }

    /** The lowest home token of the groups of {@code tokens}, or {@code defaultToken} if none is in a group. */
    long getHomeToken(long[] tokens, long defaultToken, long nowMicros) {
        Member lowest = null;
        for (long token : tokens) {
            Member member = members[getSlotIndex(token)];
            if (member != null
                    && member.token() == token
                    && nowMicros < member.expiryMicros()
                    && (lowest == null || member.homeToken() < lowest.homeToken())) {
                lowest = member;
            }
        }
        return lowest == null ? defaultToken : lowest.homeToken();
    }

    private static int getSlotIndex(long token) {
        return (int) HashCommon.mix(token) & (SLOT_COUNT - 1);
    }
}
