package io.rondo.membership.clock;

import io.rondo.membership.message.ClockState.Status;
import io.rondo.membership.message.ControlMessage.LagReply;
import io.rondo.membership.message.ControlMessage.LagRequest;
import io.rondo.membership.message.LagLevel;
import io.rondo.membership.runtime.ClusterClock;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.Node;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.ring.ClockGaps.Gap;
import io.rondo.protocol.ring.Topology;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code admin step-clock}. It succeeds once a majority of every range has stored the new time, and no node can use the old one
 * any more.
 *
 * <p>A step adds {@link ClockGaps}, which spare the cells that are newer than the outage. Without a majority of every range,
 * it advances continuous time instead, by a ballot of the {@link Settlement}. That counts for every cell.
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
    private final LagHistory lagHistory;
    private @Nullable LagSurvey survey;
    private boolean isStepping;

    ClockStepper(
            Context context,
            Samples samples,
            CalendarEstimator calendar,
            Settlement settlement,
            LagHistory lagHistory,
            Runnable updateEstimate) {
        this.context = context;
        this.clock = context.clock;
        this.samples = samples;
        this.calendar = calendar;
        this.settlement = settlement;
        this.lagHistory = lagHistory;
        this.updateEstimate = updateEstimate;
    }

    public LagReply createLagReply(LagRequest request) {
        return lagHistory.createReply(request);
    }

    public void onLagReply(int nodeId, LagReply reply) {
        if (survey != null) {
            survey.addReply(nodeId, reply);
        }
    }

    /**
     * Advances cluster time to {@code targetMicros}, or without one to calendar time.
     *
     * @param exchangePings makes this node and the given one ping each other
     */
    public void stepClock(
            OptionalLong targetMicros,
            StepMode mode,
            Consumer<Node> exchangePings,
            GapWriter gapWriter,
            Consumer<AdminResult> callback) {
        long nowMicros = context.getNowMicros();
        long fromMicros = clock.getClusterOriginMicros() + nowMicros;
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
                                    + ". " + describeExpiry(toMicros - nowMicros)
                                    + " Nothing was changed; --accept-expiry takes the step, which cannot be undone"));
        } else if (mode == StepMode.WITHOUT_MAJORITY && !clock.isConfirmed()) {
            callback.accept(AdminResult.refuse("this node reaches no majority of any range; nothing was changed"));
        } else {
            if (!isReached) {
                context.host.listener().onWarning("an operator advances cluster time" + description);
            }
            isStepping = true;
            new Step(toMicros - nowMicros, mode, exchangePings, gapWriter, success, callback).start();
        }
    }

    private String describeExpiry(long targetOriginMicros) {
        List<Gap> gaps = GapPlanner.planGaps(clock, lagHistory.getLevels(), targetOriginMicros, 0);
        return !gaps.isEmpty()
                ? "Cells that were written after "
                        + TimeFormat.formatInstant(gaps.getLast().outageMicros())
                        + " would keep their TTL, except with --without-majority. Older cells would lose up to the whole step."
                : "Every cell with less TTL left would expire, however recently it was written.";
    }

    private final class Step {
        /** The origin of cluster time after the step. */
        private final long originMicros;

        private final GapWriter gapWriter;
        private final StepMode mode;
        private final Consumer<Node> exchangePings;
        private final AdminResult success;
        private final Consumer<AdminResult> callback;
        private final long startMicros = context.getNowMicros();
        private long oldTimeEndMicros = Long.MAX_VALUE;
        private boolean isProposed;
        private boolean isWritingGaps;

        Step(
                long originMicros,
                StepMode mode,
                Consumer<Node> exchangePings,
                GapWriter gapWriter,
                AdminResult success,
                Consumer<AdminResult> callback) {
            this.originMicros = originMicros;
            this.mode = mode;
            this.exchangePings = exchangePings;
            this.gapWriter = gapWriter;
            this.success = success;
            this.callback = callback;
        }

        void start() {
            if (isTargetReached()) {
                advanceContinuousTime();
            } else if (mode == StepMode.WITH_MAJORITY) {
                settlement.requestBallot();
            }
            pollResult();
        }

        private boolean isTargetReached() {
            return clock.getClusterOriginMicros() + Samples.AGREEMENT_MICROS >= originMicros;
        }

        private long getContinuousOriginMicros() {
            return originMicros - clock.getGaps().sumLengthMicros();
        }

        private void advanceContinuousTime() {
            settlement.requestStep(getContinuousOriginMicros());
            if (mode == StepMode.WITHOUT_MAJORITY && settlement.needsBallot()) {
                settlement.forceTime(getContinuousOriginMicros());
            }
        }

        /** Takes the step once the survey allows it. Returns false if pending gaps would repeat a step of continuous time. */
        private boolean stepAfterSurvey() {
            Topology topology = context.getState().topology();
            if (survey == null || survey.getEpoch() != topology.epoch()) {
                survey = new LagSurvey(context, lagHistory, mode == StepMode.WITH_MAJORITY);
            }
            survey.sendRequests();
            if (mode == StepMode.WITHOUT_MAJORITY && topology.hasMajorityOfAnyRange(survey::hasReply)) {
                if (survey.mayHavePendingGaps()) {
                    return false;
                }
                advanceContinuousTime();
            } else if (topology.hasMajorityOfEveryRange(survey::hasReply)) {
                writeGaps(survey.getLevels(), topology.epoch());
            }
            return true;
        }

        private void writeGaps(List<LagLevel> levels, int baseEpoch) {
            isProposed = true;
            isWritingGaps = true;
            gapWriter.addGaps(
                    baseEpoch,
                    () -> clock.isSettled() && clock.mayStartTtl()
                            ? GapPlanner.planGaps(clock, levels, originMicros, baseEpoch + 1)
                            : List.of(),
                    () -> isWritingGaps = false);
        }

        private void pollResult() {
            updateEstimate.run();
            long nowMicros = context.getNowMicros();
            if (lagHistory.getLevels().isEmpty()
                    && settlement.maySkipLegacyWait(getContinuousOriginMicros(), startMicros)) {
                settlement.forceTime(getContinuousOriginMicros());
            }
            boolean needsSurvey = !isTargetReached()
                    && !isWritingGaps
                    && (mode == StepMode.WITHOUT_MAJORITY || !settlement.needsBallot());
            if (needsSurvey && !stepAfterSurvey()) {
                finishStep(
                        AdminResult.refuse(
                                "nothing was changed, because an incomplete step may still take effect, and would add to this one."
                                        + " Repeat that once every range has a majority. A step --to a past time only settles cluster time"));
                return;
            }
            isProposed |= isTargetReached();
            List<Node> pendingNodes = context.getState().nodes().stream()
                    .filter(node -> !hasStepped(node.id()))
                    .toList();
            if (oldTimeEndMicros == Long.MAX_VALUE && hasQuorum(pendingNodes)) {
                oldTimeEndMicros = nowMicros + OLD_TIME_LIFETIME_MICROS;
            }
            if (pendingNodes.isEmpty() || nowMicros >= oldTimeEndMicros) {
                finishStep(success);
            } else if (nowMicros >= startMicros + TIMEOUT_MICROS && oldTimeEndMicros == Long.MAX_VALUE) {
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
            if (!isTargetReached() || settlement.needsBallot() || !clock.isOwnTimeConfirmed()) {
                return false;
            }
            Sample sample = samples.findVote(nodeId);
            return nodeId == context.getNodeId()
                    || (sample != null
                            && sample.isConfirmed()
                            && sample.getEpoch() >= clock.getGaps().findLastEpoch()
                            && sample.matchesState(peer ->
                                    peer.ballot() == settlement.getBallot() && peer.status() == Status.SETTLED));
        }

        private void finishStep(AdminResult result) {
            isStepping = false;
            survey = null;
            settlement.endStep();
            callback.accept(result);
        }
    }
}
