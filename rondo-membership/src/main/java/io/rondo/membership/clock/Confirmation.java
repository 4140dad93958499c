package io.rondo.membership.clock;

import io.rondo.membership.message.ClockState;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node from using a time that is ahead. It may put its cluster time in timestamps only up to a limit: shortly after the
 * latest time that a majority of some range has reached under its ballot or a higher one. Every {@link Settlement} includes a node of that
 * majority. See journal/cluster-time.md.
 */
final class Confirmation {
    static final long LIFETIME_MICROS = 5_000_000;

    /** With less time left, the last pings of the neighbors have not included a majority. */
    private static final long RENEWAL_MICROS = 3_500_000;

    private final Context context;
    private final ClusterClock clock;
    private final Samples samples;

    /** The distinct {@link Placement#getDecidingSets} of the ranges that this node holds, or else those of the metadata range. */
    private List<List<NodeSet>> decidingSets = List.of();

    Confirmation(Context context, Samples samples) {
        this.context = context;
        this.clock = context.clock;
        this.samples = samples;
    }

    void onStateChange(ClusterState state) {
        List<List<NodeSet>> ownSets = state.topology().placements().stream()
                .filter(placement -> placement.isHolder(context.getNodeId()))
                .map(Placement::getDecidingSets)
                .distinct()
                .toList();
        decidingSets = ownSets.isEmpty() ? List.of(state.getMetadataPlacement().getDecidingSets()) : ownSets;
    }

    /** The nodes that must be pinged to keep the time confirmed. */
    NodeSet getAwaitedNodeIds() {
        return clock.getLimitMicros() - clock.getOwnMicros() < RENEWAL_MICROS
                ? decidingSets.stream().flatMap(List::stream).reduce(NodeSet.EMPTY, NodeSet::union)
                : NodeSet.EMPTY;
    }

    /** The limit that the samples justify for this node's time under {@code ballot}. A peer's limit holds for the same time here. */
    long computeLimitMicros(long ballot) {
        long limitMicros = clock.getLimitMicros();
        for (List<NodeSet> sets : decidingSets) {
            long reachedMicros = sets.stream()
                    .mapToLong(replicas -> getMajorityMicros(replicas, ballot))
                    .min()
                    .orElseThrow();
            limitMicros = Math.max(limitMicros, reachedMicros + LIFETIME_MICROS);
        }
        for (Sample sample : samples.getAll()) {
            ClockState state = sample.pong().clockState();
            if (hasReachedOwnTime(sample, ballot)) {
                limitMicros = Math.max(limitMicros, state.limitMicros());
            }
        }
        return Math.min(limitMicros, clock.getOwnMicros() + LIFETIME_MICROS);
    }

    /**
     * The confirmed time of a peer that has passed every time that this node has used. A node that is ahead of the others needs it while
     * no ballot can finish: they have promised not to advance, and it cannot go back, because it has confirmed their times.
     */
    ClusterClock.@Nullable PeerTime findFallbackTime() {
        return samples.stream()
                .filter(sample -> sample.isConfirmed() && sample.pong().clusterMicros() >= clock.getLimitMicros())
                .map(sample -> new ClusterClock.PeerTime(
                        sample.getLowestOriginMicros(),
                        sample.pong().clockState().limitMicros()))
                .filter(time -> time.originMicros() + context.getNowMicros() < time.limitMicros())
                .max(Comparator.comparingLong(ClusterClock.PeerTime::limitMicros))
                .orElse(null);
    }

    private long getMajorityMicros(NodeSet replicas, long ballot) {
        return replicas.stream()
                .mapToLong(nodeId -> getReachedMicros(nodeId, ballot))
                .sorted()
                .toArray()[(replicas.size() - 1) / 2];
    }

    private long getReachedMicros(int nodeId, long ballot) {
        if (nodeId == context.getNodeId()) {
            return clock.getOwnMicros();
        }
        Sample sample = samples.findVote(nodeId);
        return sample != null && hasReachedOwnTime(sample, ballot)
                ? clock.getOriginMicros() + sample.pong().pingSentMicros()
                : 0;
    }

    /** Only a peer that has kept count of the time of {@code ballot} is presumed to have it within the whole error of a slow exchange. */
    private boolean hasReachedOwnTime(Sample sample, long ballot) {
        return sample.matchesState(state -> {
            long peerOriginMicros = state.ballot() == ballot && state.status() != ClockState.Status.RESUMED
                    ? sample.getHighestOriginMicros()
                    : sample.getHighestPreciseOriginMicros();
            return state.ballot() >= ballot && peerOriginMicros >= clock.getOriginMicros() - Samples.AGREEMENT_MICROS;
        });
    }
}
