package io.rondo.membership.clock;

import io.rondo.membership.message.ClockState.Status;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.Node;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Runs {@code admin step-clock} as a ballot of the {@link Settlement}. It succeeds once a majority of every range has stored the new
 * time, and no node can use the old one any more.
 */
public final class ClockStepper {
    private static final long POLL_INTERVAL_MICROS = 50_000;
    private static final long TIMEOUT_MICROS = 15_000_000;
    /** How long a node that has missed a step can still use its time, with an allowance for the error of a sample. */
    private static final long OLD_TIME_LIFETIME_MICROS = Confirmation.LIFETIME_MICROS + 500_000;

    private final Context context;
    private final ClusterClock clock;
    private final Samples samples;
    private final CalendarEstimator calendar;
    private final Settlement settlement;
    private final Runnable updateEstimate;
    private boolean isStepping;

    ClockStepper(
            Context context,
            Samples samples,
            CalendarEstimator calendar,
            Settlement settlement,
            Runnable updateEstimate) {
        this.context = context;
        this.clock = context.clock;
        this.samples = samples;
        this.calendar = calendar;
        this.settlement = settlement;
        this.updateEstimate = updateEstimate;
    }

    /**
     * Advances cluster time to {@code targetMicros}, or without one to calendar time.
     *
     * @param exchangePings makes this node and the given one ping each other
     */
    public void stepClock(
            OptionalLong targetMicros, StepMode mode, Consumer<Node> exchangePings, Consumer<AdminResult> callback) {
        long nowMicros = context.getNowMicros();
        long fromMicros = clock.getOriginMicros() + nowMicros;
        long toMicros = Math.max(fromMicros, targetMicros.orElse(clock.getCalendarOriginMicros() + nowMicros));
        boolean isReached = toMicros <= fromMicros + Samples.AGREEMENT_MICROS && clock.isSettled();
        String description = " by " + TimeFormat.formatDuration(toMicros - fromMicros) + ", from "
                + TimeFormat.formatInstant(fromMicros) + " to " + TimeFormat.formatInstant(toMicros);
        AdminResult success = AdminResult.accept(
                isReached
                        ? "cluster time is already " + TimeFormat.formatInstant(fromMicros) + ", and never steps back"
                        : "cluster time has advanced" + description);
        if (!clock.isTrusted()) {
            callback.accept(AdminResult.refuse("this node has no cluster time yet"));
        } else if (samples.stream().anyMatch(Sample::isLegacy)) {
            callback.accept(AdminResult.refuse("some nodes run release 0.4.0; finish the upgrade first"));
        } else if (targetMicros.isEmpty() && !calendar.isUnanimous()) {
            callback.accept(AdminResult.refuse(
                    "the wall clocks of the zones differ by more than 1 s, or no second zone answers;"
                            + " correct them, or name the time with --to"));
        } else if (isStepping) {
            callback.accept(AdminResult.refuse("this node is already taking a step; wait for its result"));
        } else if (mode == StepMode.PREVIEW) {
            callback.accept(
                    isReached
                            ? success
                            : AdminResult.refuse("cluster time would advance" + description
                                    + ". Every cell with less TTL left would expire, however recently it was written."
                                    + " Nothing was changed; --accept-expiry takes the step, which cannot be undone"));
        } else if (mode == StepMode.WITHOUT_MAJORITY && !clock.isConfirmed()) {
            callback.accept(AdminResult.refuse("this node reaches no majority of any range; nothing was changed"));
        } else {
            if (!isReached) {
                context.host.listener().onWarning("an operator advances cluster time" + description);
            }
            isStepping = true;
            new Step(toMicros - nowMicros, mode, exchangePings, success, callback).start();
        }
    }

    private final class Step {
        private final long originMicros;
        private final StepMode mode;
        private final Consumer<Node> exchangePings;
        private final AdminResult success;
        private final Consumer<AdminResult> callback;
        private final long deadlineMicros = context.getNowMicros() + TIMEOUT_MICROS;
        private long oldTimeEndMicros = Long.MAX_VALUE;
        private boolean isProposed;

        Step(
                long originMicros,
                StepMode mode,
                Consumer<Node> exchangePings,
                AdminResult success,
                Consumer<AdminResult> callback) {
            this.originMicros = originMicros;
            this.mode = mode;
            this.exchangePings = exchangePings;
            this.success = success;
            this.callback = callback;
        }

        void start() {
            settlement.requestStep(originMicros);
            if (mode == StepMode.WITHOUT_MAJORITY && settlement.needsBallot()) {
                settlement.forceTime(originMicros);
            }
            pollResult();
        }

        private void pollResult() {
            updateEstimate.run();
            long nowMicros = context.getNowMicros();
            isProposed |= clock.getOriginMicros() + Samples.AGREEMENT_MICROS >= originMicros;
            List<Node> pendingNodes = context.getState().nodes().stream()
                    .filter(node -> !hasStepped(node.id()))
                    .toList();
            if (oldTimeEndMicros == Long.MAX_VALUE && hasQuorum(pendingNodes)) {
                oldTimeEndMicros = nowMicros + OLD_TIME_LIFETIME_MICROS;
            }
            if (pendingNodes.isEmpty() || nowMicros >= oldTimeEndMicros) {
                finishStep(success);
            } else if (nowMicros >= deadlineMicros && oldTimeEndMicros == Long.MAX_VALUE) {
                finishStep(AdminResult.refuse((isProposed
                                ? "the step is incomplete, and may take effect at any later time: repeat the command until it succeeds."
                                : "nothing was changed.")
                        + " The step needs a majority of every range, within a round trip of 250 ms."
                        + " If the nodes that do not answer are stopped, and not cut off, add --without-majority"));
            } else {
                pendingNodes.stream()
                        .filter(node -> node.id() != context.getNodeId())
                        .forEach(exchangePings);
                context.scheduler.schedule(POLL_INTERVAL_MICROS, this::pollResult);
            }
        }

        private boolean hasQuorum(List<Node> pendingNodes) {
            return mode == StepMode.WITHOUT_MAJORITY
                    ? hasStepped(context.getNodeId())
                            && pendingNodes.stream().allMatch(node -> isSilentOrFollowing(node.id()))
                    : context.getState().topology().hasMajorityOfEveryRange(this::hasStepped);
        }

        private boolean isSilentOrFollowing(int nodeId) {
            Sample sample = samples.findVote(nodeId);
            return sample == null || sample.matchesState(peer -> peer.ballot() == settlement.getBallot());
        }

        /** Whether {@code nodeId} has stored the new time as settled and confirmed, so that every node that it answers takes it. */
        private boolean hasStepped(int nodeId) {
            if (settlement.needsBallot() || !clock.isOwnTimeConfirmed()) {
                return false;
            }
            Sample sample = samples.findVote(nodeId);
            return nodeId == context.getNodeId()
                    || (sample != null
                            && sample.isConfirmed()
                            && sample.matchesState(peer ->
                                    peer.ballot() == settlement.getBallot() && peer.status() == Status.SETTLED));
        }

        private void finishStep(AdminResult result) {
            isStepping = false;
            settlement.endStep();
            callback.accept(result);
        }
    }
}
