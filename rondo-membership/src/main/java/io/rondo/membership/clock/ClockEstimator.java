package io.rondo.membership.clock;

import io.rondo.membership.message.ClockState;
import io.rondo.membership.message.ClockState.Status;
import io.rondo.membership.message.ControlMessage.Ping;
import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sets the {@link ClusterClock}. Cluster time advances with the monotonic clocks and stays with that of the peers. Wall clocks only
 * slew it, however many agree: they may share a wrong source, and a cell that has expired cannot be restored.
 */
public final class ClockEstimator {
    /** A rate of 0.1%, which exceeds the drift of a monotonic clock. Wrong wall clocks change a TTL by at most that share. */
    static final int SLEW_DIVISOR = 1000;

    /** How far a node may slew from its peers. It exceeds what they slew between two pings. */
    private static final long PEER_TOLERANCE_MICROS = 2000;

    /** Exceeds the duration of a ballot, until all nodes know its result. */
    private static final long BALLOT_MICROS = 2_000_000;

    private final Context context;
    private final ClusterClock clock;
    private final Runnable onReady;
    private final Samples samples;
    private final FirstEstimate firstEstimate;
    private final CalendarEstimator calendar;
    private final Confirmation confirmation;
    private final Settlement settlement;
    private final RebaseWindow rebaseWindow;
    private @Nullable SavedTime saved;
    private long lastUpdateMicros;
    private long suspendedMicros;
    private long startDeadlineMicros = Long.MAX_VALUE;

    /** @param onReady runs once, when the engines may start */
    public ClockEstimator(Context context, Runnable onReady) {
        this.context = context;
        this.clock = context.clock;
        this.onReady = onReady;
        this.suspendedMicros = context.host.clock().getSuspendedMicros();
        this.samples = new Samples(context);
        this.firstEstimate = new FirstEstimate(context, samples);
        this.confirmation = new Confirmation(context, samples);
        this.settlement = new Settlement(context, samples);
        this.calendar = new CalendarEstimator(context, samples);
        this.rebaseWindow = new RebaseWindow(context);
        startClock(firstEstimate.resumeSavedTime());
    }

    public void onStateChange(ClusterState state) {
        samples.onStateChange(state);
        confirmation.onStateChange(state);
        rebaseWindow.onStateChange(state);
    }

    /** The value of {@link Ping#promisedBallot}. */
    public long getPromisedBallot() {
        return settlement.getPromisedBallot();
    }

    /** The nodes that must be pinged besides the neighbors. */
    public List<Node> getAwaitedNodes() {
        ClusterState state = context.getState();
        Stream<Node> nodes = settlement.isProposing()
                ? state.nodes().stream()
                : confirmation.getAwaitedNodeIds().stream().mapToObj(state::getNode);
        return nodes.filter(node -> node.id() != context.getNodeId()).toList();
    }

    /** The answer confirms a time and promises a ballot, so both are durable first. */
    public Pong createPong(Ping ping, List<Long> versions) {
        detectSuspension();
        settlement.promiseBallot(ping.promisedBallot());
        long clusterMicros = 0;
        if (clock.isTrusted()) {
            clusterMicros = clock.getOwnMicros();
            saveTimeIfStale(clock.getLimitMicros());
        }
        ClockState state = new ClockState(
                settlement.getBallot(),
                settlement.getStatus(),
                settlement.getRemainingWaitMicros() > 0 ? 0 : settlement.getPromisedBallot(),
                clock.getLimitMicros());
        return new Pong(
                ping.sentMicros(),
                context.host.clock().getWallMicros(),
                clusterMicros,
                versions,
                state,
                calendar.findWallOffsetMillis(),
                calendar.isProvisional(),
                clock.getGaps().findLastEpoch());
    }

    public void addSample(Node peer, Pong pong) {
        detectSuspension();
        Sample sample = samples.add(peer, pong);
        if (sample != null) {
            settlement.mergeSample(sample);
        }
        update();
    }

    /** Recomputes both times from this node's clocks and the recent samples. */
    public void update() {
        samples.removeExpired();
        if (!clock.isTrusted()) {
            startClock(firstEstimate.chooseFromWallClocks());
        }
        if (!clock.isTrusted() || isResuming()) {
            return;
        }
        long nowMicros = context.getNowMicros();
        long maxSlewMicros = Math.min(nowMicros - lastUpdateMicros, Samples.LIFETIME_MICROS) / SLEW_DIVISOR;
        lastUpdateMicros = nowMicros;
        settlement.advanceBallot();
        if (context.isReady()) {
            calendar.updateEstimate();
            if (clock.isSettled() && clock.isOwnTimeConfirmed()) {
                correctOrigin(maxSlewMicros);
            }
        }
        extendLimit(confirmation.computeLimitMicros(settlement.getBallot()));
        clock.setMaxLag(settlement.findMaxLagMicros());
        if (!context.isReady()) {
            startEnginesIfDue(nowMicros);
        }
    }

    /** Unsettles the time if the kernel attributes a jump of the wall clock to a suspension. */
    public void detectSuspension() {
        if (clock.hasWallClockJumped()) {
            long previousMicros = suspendedMicros;
            suspendedMicros = context.host.clock().getSuspendedMicros();
            if (clock.isTrusted() && suspendedMicros - previousMicros > Samples.AGREEMENT_MICROS) {
                samples.discardAll();
                clock.setMaxLag(OptionalLong.empty());
                settlement.loseCount();
            }
        }
    }

    /** {@code before} must have been read before the jump. */
    public WallJumpCheck startWallJumpCheck(WallJumpCheck.Origins before) {
        detectSuspension();
        return new WallJumpCheck(context, samples, before);
    }

    /** {@code exchangePings} makes this node and the given one ping each other. */
    public ClockStepper createStepper(Consumer<Node> exchangePings, GapWriter gapWriter) {
        return new ClockStepper(context, samples, calendar, exchangePings, gapWriter);
    }

    private void startClock(FirstEstimate.@Nullable Choice choice) {
        if (choice != null) {
            settlement.startClock(choice);
        }
    }

    /** Whether a starting node waits for its clock to pass its own timestamps. It serves during the long wait after release 0.4.0. */
    private boolean isResuming() {
        long waitMicros = settlement.getRemainingWaitMicros();
        return !context.isReady() && waitMicros > 0 && waitMicros <= SavedTime.MAX_LEAD_MICROS;
    }

    /** The engines are safe with any time. They start when it lets them serve every request, or when it should have. */
    private void startEnginesIfDue(long nowMicros) {
        startDeadlineMicros = Math.min(startDeadlineMicros, nowMicros + BALLOT_MICROS);
        if ((clock.isSettled() && clock.isOwnTimeConfirmed()) || nowMicros >= startDeadlineMicros) {
            clock.setCalendarOrigin(clock.getClusterOriginMicros());
            calendar.updateEstimate();
            onReady.run();
        }
    }

    /** The origin with which cluster time would equal calendar time. */
    private long getSlewTargetMicros() {
        return clock.getOriginMicros() + clock.getLagMicros();
    }

    /** Slews toward calendar time, as far as the peers allow, and jumps to them if it is further away. */
    private void correctOrigin(long maxSlewMicros) {
        long slewedMicros = clock.getOriginMicros() + Math.clamp(clock.getLagMicros(), -maxSlewMicros, maxSlewMicros);
        long commonMicros = computeCommonOrigin();
        long limitMicros = Math.clamp(
                getSlewTargetMicros(), commonMicros - PEER_TOLERANCE_MICROS, commonMicros + PEER_TOLERANCE_MICROS);
        clock.setTrustedOrigin(
                Math.clamp(slewedMicros, Math.min(commonMicros, limitMicros), Math.max(commonMicros, limitMicros)));
    }

    /**
     * The median of the zones' cluster times. The monotonic clock of a suspended machine stops, so the later of two middle values
     * wins, and so does a later minority as far as the wall clocks confirm it.
     */
    private long computeCommonOrigin() {
        List<Long> zoneOrigins = computeZoneOrigins();
        long medianMicros = Samples.selectMedian(zoneOrigins, Long.MAX_VALUE);
        long latestMicros = Collections.max(zoneOrigins);
        return Math.max(medianMicros, Math.min(latestMicros, getSlewTargetMicros()));
    }

    /** A peer that is unconfirmed, or has not settled the same ballot, will follow this node, and counts with its time. */
    private List<Long> computeZoneOrigins() {
        long ownMicros = clock.getOriginMicros();
        Predicate<ClockState> isSameTime =
                state -> state.ballot() == settlement.getBallot() && state.status() == Status.SETTLED;
        return samples
                .groupByZone(
                        ownMicros,
                        Sample::hasClusterTime,
                        sample -> sample.isConfirmed() && sample.matchesState(isSameTime)
                                ? sample.clampOrigin(ownMicros)
                                : ownMicros)
                .stream()
                .map(origins -> Samples.selectMedian(origins, Long.MAX_VALUE))
                .toList();
    }

    /** However long the save takes, the engines use no time beyond what the disk covers. */
    private void extendLimit(long limitMicros) {
        saveTimeIfStale(limitMicros);
        clock.setLimit(limitMicros);
        clock.setFallbackTime(clock.isOwnTimeConfirmed() ? null : confirmation.findFallbackTime());
    }

    private void saveTimeIfStale(long limitMicros) {
        long clusterMicros = clock.getOwnMicros();
        ClockState state = new ClockState(
                settlement.getBallot(), settlement.getStatus(), settlement.getPromisedBallot(), limitMicros);
        if (saved == null || !saved.covers(clusterMicros, state)) {
            long leadMicros = Math.max(SavedTime.MAX_LEAD_MICROS, settlement.getRemainingWaitMicros());
            saved = SavedTime.writeTo(context.files, clusterMicros, leadMicros, state, context.host.clock());
        }
    }
}
