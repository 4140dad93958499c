package io.rondo.membership.clock;

import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.Node;
import java.util.List;

/**
 * Decides when TTLs may start again after a forward jump of the wall clock. The jump may be the only sign of a suspension, as by a
 * hypervisor, during which other nodes have used later times.
 */
public final class WallJumpCheck {
    /** Half of the smallest jump that is checked. */
    private static final long TOLERANCE_MICROS = 250_000;

    private final Context context;
    private final ClusterClock clock;
    private final Samples samples;
    private final long startMicros;
    private final Origins before;

    /** The origins of a node's clocks at one instant. */
    public record Origins(long wallMicros, long calendarMicros, long continuousMicros) {
        public static Origins readFrom(ClusterClock clock) {
            return new Origins(clock.getWallOriginMicros(), clock.getCalendarOriginMicros(), clock.getOriginMicros());
        }
    }

    WallJumpCheck(Context context, Samples samples, Origins before) {
        this.context = context;
        this.clock = context.clock;
        this.samples = samples;
        this.startMicros = context.getNowMicros();
        this.before = before;
    }

    /** Whether this node has caught up, was not suspended, or has asked a node of every majority that could have run meanwhile. */
    public boolean hasPassed() {
        long jumpMicros = clock.getWallOriginMicros() - before.wallMicros;
        return clock.getOriginMicros() - before.continuousMicros >= jumpMicros - TOLERANCE_MICROS
                || samples.stream().anyMatch(sample -> showsNoLaterTime(sample) && showsNoJump(sample))
                || context.getState().topology().hasMajorityOfEveryRange(this::hasUsedNoLaterTime);
    }

    /** The nodes whose answers are missing. */
    public List<Node> getAwaitedNodes() {
        return context.getState().nodes().stream()
                .filter(node -> !hasUsedNoLaterTime(node.id()))
                .toList();
    }

    private boolean hasUsedNoLaterTime(int nodeId) {
        Sample sample = samples.findVote(nodeId);
        return nodeId == context.getNodeId() || (sample != null && showsNoLaterTime(sample));
    }

    private boolean showsNoLaterTime(Sample sample) {
        return sample.pong().pingSentMicros() >= startMicros
                && sample.matchesState(
                        peer -> Math.min(sample.pong().clusterMicros(), peer.limitMicros()) - sample.receivedMicros()
                                <= clock.getOriginMicros() + TOLERANCE_MICROS);
    }

    /** After a suspension of this node, every running wall clock appears to have jumped. */
    private boolean showsNoJump(Sample sample) {
        return Math.abs(sample.wallOriginMicros() - before.calendarMicros) <= TOLERANCE_MICROS;
    }
}
