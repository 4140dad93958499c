package io.rondo.protocol.coordinator;

import io.rondo.protocol.ring.Shards;
import io.rondo.protocol.txn.Definition;
import java.util.List;

/**
 * Decides how long an {@link AnchoredProposal} waits for each token, from the times of its other replies. Waiting delays every command on
 * the anchor, and an omission only one. So a command's first attempt gets little time, and each further one more. Tokens are identified
 * by their index in the definition.
 */
final class OmissionPolicy {
    /** The limit doubles with each omission of a command, up to this or to {@code Limits.minStallMicros}. */
    private static final int MAX_TIMEOUTS = 8;

    private final Coordinator coordinator;
    private final Shards[] shards;
    private final int anchorIndex;

    /** For each token, the highest {@link Request#omissionCount} of its commands. */
    private final int[] omissionCounts;

    private long roundStartMicros;
    private int readyCount;

    // The times since the start of the round, or 0 before the event.
    private long anchorVoteMicros;
    private long anchorReadyMicros;
    private long medianReadyMicros;

    OmissionPolicy(Coordinator coordinator, Definition definition, Shards[] shards, List<Request> batch) {
        this.coordinator = coordinator;
        this.shards = shards;
        this.anchorIndex = definition.anchorIndex();
        this.omissionCounts = new int[shards.length];
        for (Request request : batch) {
            if (request.omissionCount > 0) {
                for (long token : request.command.getTokens()) {
                    int index = definition.indexOf(token);
                    omissionCounts[index] = Math.max(omissionCounts[index], request.omissionCount);
                }
            }
        }
    }

    /** Starts the votes, or the acceptances of the slow path. */
    void startRound() {
        roundStartMicros = coordinator.scheduler.getNowMicros();
        readyCount = 0;
        anchorReadyMicros = 0;
        medianReadyMicros = 0;
    }

    private long getElapsedMicros() {
        return Math.max(1, coordinator.scheduler.getNowMicros() - roundStartMicros);
    }

    void recordAnchorVotes() {
        anchorVoteMicros = anchorVoteMicros == 0 ? getElapsedMicros() : anchorVoteMicros;
    }

    /** Notes that a token is ordered and has its rows, and returns whether that changes the limits of the others. */
    boolean recordReadyToken(int index) {
        if (index == anchorIndex) {
            anchorReadyMicros = getElapsedMicros();
        } else if (++readyCount == shards.length / 2) {
            medianReadyMicros = getElapsedMicros();
            return true;
        }
        return false;
    }

    /** The slow path costs the whole batch a round trip, so a command first gets another attempt at a new timestamp. */
    boolean allowsSlowPath(int index) {
        return index == anchorIndex || omissionCounts[index] > 0;
    }

    /** The time until a token other than the anchor is late. */
    long getRemainingMicros(int index) {
        return getLimitMicros(index) - getElapsedMicros();
    }

    /** How long the median token has waited for the anchor's rows. */
    long getAnchorWaitMicros() {
        return medianReadyMicros == 0 ? 0 : Math.max(0, anchorReadyMicros - medianReadyMicros);
    }

    private long getLimitMicros(int index) {
        if (medianReadyMicros > 0 && omissionCounts[index] == 0) {
            return medianReadyMicros + medianReadyMicros / 2 + coordinator.roundTrips.getVoteMarginMicros();
        }
        long timeoutMicros = Math.max(coordinator.roundTrips.getTimeoutMicros(shards[index]), anchorVoteMicros);
        long limitMicros = Math.min(
                timeoutMicros << Math.clamp(omissionCounts[index] - 1, 0, Short.SIZE),
                Math.max(
                        MAX_TIMEOUTS * timeoutMicros,
                        coordinator.settings.limits().minStallMicros()));
        // While most tokens lack their rows, they may have waited for the same predecessor as the anchor.
        return medianReadyMicros > 0 ? limitMicros : Math.max(limitMicros, anchorReadyMicros + timeoutMicros);
    }
}
