package io.rondo.membership.clock;

import io.rondo.membership.message.ControlMessage.Ping;
import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Sets the {@link ClusterClock}. Cluster time advances with the monotonic clocks and stays with that of the peers. Wall clocks only
 * slew it, however many agree: they may share a wrong source, and a cell that has expired cannot be restored.
 */
public final class ClockEstimator {
    /** A rate of 0.1%, which exceeds the drift of a monotonic clock. Wrong wall clocks change a TTL by at most that share. */
    private static final int SLEW_DIVISOR = 1000;

    /** How far a node may slew from its peers. It exceeds what they slew between two pings. */
    private static final long PEER_TOLERANCE_MICROS = 2000;

    private final Context context;
    private final ClusterClock clock;
    private final Runnable onTrusted;
    private final Samples samples;
    private final FirstEstimate firstEstimate;
    private final CalendarEstimator calendar;
    private final Confirmation confirmation;

    /** Identifies the newest step that this node has followed, by the cluster time just after it. A full stop ends with one. */
    private long stepMicros;

    private long lastUpdateMicros;
    private long savedClusterMicros;

    public ClockEstimator(Context context, Runnable onTrusted) {
        this.context = context;
        this.clock = context.clock;
        this.onTrusted = onTrusted;
        this.samples = new Samples(context);
        this.firstEstimate = new FirstEstimate(context, samples);
        this.confirmation = new Confirmation(context, samples);
        this.calendar = new CalendarEstimator(context, samples);
    }

    public void onStateChange(ClusterState state) {
        samples.onStateChange(state);
        confirmation.onStateChange(state);
        clock.setUpgradeComplete(state.isUpgradeComplete());
    }

    public Pong createPong(Ping ping, List<Long> versions) {
        return new Pong(
                ping.sentMicros(),
                context.host.clock().getWallMicros(),
                clock.isTrusted() ? clock.getClusterMicros() : 0,
                versions,
                stepMicros,
                clock.isTrusted() ? 0 : firstEstimate.getResumedMicros(),
                clock.isTrusted() ? clock.getUnconfirmedMicros() : 0);
    }

    public void addSample(Node peer, Pong pong) {
        if (clock.isTrusted() && confirmation.isWaitingForPeer(pong)) {
            return;
        }
        Sample sample = samples.add(peer, pong);
        if (sample != null && clock.isTrusted()) {
            confirmation.onSample(sample);
        }
        update();
    }

    /** Recomputes both times from this node's clocks and the recent samples. */
    public void update() {
        samples.removeExpired();
        long nowMicros = context.getNowMicros();
        long maxSlewMicros = Math.min(nowMicros - lastUpdateMicros, Samples.LIFETIME_MICROS) / SLEW_DIVISOR;
        lastUpdateMicros = nowMicros;
        if (clock.isTrusted()) {
            samples.stream().forEach(this::followStep);
            calendar.updateEstimate();
            correctOrigin(maxSlewMicros);
            saveTimeIfStale();
        } else {
            startClockIfPossible();
        }
    }

    /** Runs {@code admin step-clock}: advances cluster time to {@code targetMicros}, or without one to calendar time. */
    public AdminResult stepClock(OptionalLong targetMicros, boolean isExpiryAccepted) {
        if (!clock.isTrusted()) {
            return AdminResult.refuse("this node has no cluster time yet");
        } else if (samples.stream().anyMatch(Sample::isLegacy)) {
            return AdminResult.refuse("some nodes run release 0.4.0; finish the upgrade first");
        } else if (targetMicros.isEmpty() && !calendar.isUnanimous()) {
            return AdminResult.refuse("the wall clocks of the zones differ by more than 1 s, or no second zone answers;"
                    + " correct them, or name the time with --to");
        }
        long nowMicros = context.getNowMicros();
        long fromMicros = clock.getOriginMicros() + nowMicros;
        long toMicros = targetMicros.orElse(clock.getCalendarOriginMicros() + nowMicros);
        if (toMicros <= fromMicros + Samples.AGREEMENT_MICROS) {
            return AdminResult.accept(
                    "cluster time is already " + TimeFormat.formatInstant(fromMicros) + ", and never steps back");
        }
        String description = " by " + TimeFormat.formatDuration(toMicros - fromMicros) + ", from "
                + TimeFormat.formatInstant(fromMicros) + " to " + TimeFormat.formatInstant(toMicros);
        if (!isExpiryAccepted) {
            return AdminResult.refuse("cluster time would advance" + description
                    + ". Every cell with less TTL left would expire, however recently it was written."
                    + " Nothing was changed; --accept-expiry takes the step, which cannot be undone");
        }
        clock.setTrustedOrigin(toMicros - nowMicros);
        confirmation.renewDeadline();
        announceStep();
        saveTime();
        context.host.listener().onWarning("an operator has advanced cluster time" + description);
        return AdminResult.accept("cluster time has advanced" + description);
    }

    private void startClockIfPossible() {
        FirstEstimate.Choice choice = firstEstimate.chooseOrigin();
        if (choice == null) {
            return;
        }
        clock.setTrustedOrigin(choice.originMicros());
        clock.setCalendarOrigin(choice.originMicros());
        confirmation.onClockStart(clock.getClusterMicros() - firstEstimate.getLastConfirmedMicros());
        stepMicros =
                samples.stream().mapToLong(sample -> sample.pong().stepMicros()).reduce(0, Math::max);
        if (choice.isStep()) {
            announceStep();
        }
        calendar.updateEstimate();
        saveTimePeriodically();
        onTrusted.run();
    }

    private void announceStep() {
        stepMicros = Math.max(stepMicros + 1, clock.getClusterMicros());
    }

    /** A step moves no node back: one that is ahead of it answers with a step of its own. */
    private void followStep(Sample sample) {
        if (sample.isConfirmed() && sample.pong().stepMicros() > stepMicros) {
            stepMicros = sample.pong().stepMicros();
            clock.setTrustedOrigin(Math.max(clock.getOriginMicros(), sample.getLowestOriginMicros()));
            if (clock.getOriginMicros() > sample.getHighestOriginMicros() + Samples.AGREEMENT_MICROS) {
                announceStep();
            }
        }
    }

    /** Slews toward calendar time, as far as the peers allow, and jumps to them if it is further away. */
    private void correctOrigin(long maxSlewMicros) {
        long slewedMicros = clock.getOriginMicros() + Math.clamp(clock.getLagMicros(), -maxSlewMicros, maxSlewMicros);
        long commonMicros = computeCommonOrigin();
        long limitMicros = Math.clamp(
                clock.getCalendarOriginMicros(),
                commonMicros - PEER_TOLERANCE_MICROS,
                commonMicros + PEER_TOLERANCE_MICROS);
        clock.setTrustedOrigin(
                Math.clamp(slewedMicros, Math.min(commonMicros, limitMicros), Math.max(commonMicros, limitMicros)));
    }

    /**
     * The median of the zones' cluster times. The monotonic clock of a suspended machine stops, so the later of two middle values
     * wins, and so does a later minority as far as the wall clocks confirm it.
     */
    private long computeCommonOrigin() {
        long medianMicros = Samples.selectMedian(computeZoneOrigins(_ -> true), Long.MAX_VALUE);
        long latestMicros = Collections.max(computeZoneOrigins(sample -> !sample.isLegacy()));
        return Math.max(medianMicros, Math.min(latestMicros, clock.getCalendarOriginMicros()));
    }

    private List<Long> computeZoneOrigins(Predicate<Sample> filter) {
        long ownMicros = clock.getOriginMicros();
        return samples
                .groupByZone(ownMicros, filter.and(Sample::hasClusterTime), sample -> {
                    if (confirmation.isPeerWaiting(sample)) {
                        return ownMicros;
                    }
                    // A peer that has missed a step, or is unconfirmed, will follow this node.
                    boolean hasMissedStep = !sample.isLegacy() && sample.pong().stepMicros() < stepMicros;
                    return hasMissedStep || !sample.isConfirmed()
                            ? Math.max(ownMicros, sample.getConfirmedOriginMicros())
                            : sample.clampOrigin(ownMicros);
                })
                .stream()
                .map(origins -> Samples.selectMedian(origins, Long.MAX_VALUE))
                .toList();
    }

    private void saveTimePeriodically() {
        if (clock.getUnconfirmedMicros() < SavedTime.SAVE_INTERVAL_MICROS) {
            saveTime();
        }
        context.scheduler.schedule(SavedTime.SAVE_INTERVAL_MICROS, this::saveTimePeriodically);
    }

    /** A step or a new confirmation can put cluster time further ahead of the saved time than a restart assumes. */
    private void saveTimeIfStale() {
        if (clock.isConfirmed()
                && clock.getClusterMicros() - savedClusterMicros
                        > SavedTime.SAVE_INTERVAL_MICROS + Samples.AGREEMENT_MICROS) {
            saveTime();
        }
    }

    private void saveTime() {
        savedClusterMicros = clock.getClusterMicros() - clock.getUnconfirmedMicros();
        SavedTime.writeTo(context.files, clock, context.host.clock());
    }
}
