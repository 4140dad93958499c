package io.rondo.membership.clock;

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
import java.util.function.LongFunction;

/**
 * Runs {@code admin step-clock}, which moves cluster time forward and shortens no TTL. It commits an announcement and then a
 * gap ({@link ClockGaps}). After each, it waits until no node can use a time that lacks it.
 */
public final class ClockStepper {
    private static final long POLL_INTERVAL_MICROS = 50_000;
    private static final long PHASE_TIMEOUT_MICROS = 15_000_000;

    /** How long a node that has missed a gap can still use its time, with an allowance for the error of a sample. */
    private static final long OLD_TIME_LIFETIME_MICROS = Confirmation.LIFETIME_MICROS + 500_000;

    private final Context context;
    private final ClusterClock clock;
    private final Samples samples;
    private final CalendarEstimator calendar;
    private final Consumer<Node> exchangePings;
    private final GapWriter gapWriter;
    private boolean isStepping;
    private boolean isCompletionScheduled;

    ClockStepper(
            Context context,
            Samples samples,
            CalendarEstimator calendar,
            Consumer<Node> exchangePings,
            GapWriter gapWriter) {
        this.context = context;
        this.clock = context.clock;
        this.samples = samples;
        this.calendar = calendar;
        this.exchangePings = exchangePings;
        this.gapWriter = gapWriter;
    }

    /** Advances cluster time to {@code targetMicros}, or without one to calendar time. */
    public void stepClock(OptionalLong targetMicros, StepMode mode, Consumer<AdminResult> callback) {
        long nowMicros = context.getNowMicros();
        long fromMicros = clock.getClusterOriginMicros() + nowMicros;
        long toMicros = Math.max(
                fromMicros + clock.getGaps().getAnnouncedLengthMicros(),
                targetMicros.orElse(clock.getCalendarOriginMicros() + nowMicros));
        boolean isReached = toMicros <= fromMicros + Samples.AGREEMENT_MICROS;
        String description = " by " + TimeFormat.formatDuration(toMicros - fromMicros) + ", from "
                + TimeFormat.formatInstant(fromMicros) + " to " + TimeFormat.formatInstant(toMicros);
        AdminResult success = AdminResult.accept(
                isReached
                        ? "cluster time is already " + TimeFormat.formatInstant(fromMicros) + ", and never steps back"
                        : "cluster time has advanced" + description);
        if (!clock.isSettled()) {
            callback.accept(AdminResult.refuse("this node has no settled cluster time yet; nothing was changed"));
        } else if (!context.getState().getFeatureLevel().supportsRelease07()) {
            callback.accept(AdminResult.refuse("a step needs every node to run release 0.7.0 or later"));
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
                                    + ". Every cell would keep its remaining TTL. The outcomes of requests would age by the step."
                                    + " Nothing was changed; --accept-expiry takes the step, which cannot be undone"));
        } else {
            if (!isReached) {
                context.host.listener().onWarning("an operator advances cluster time" + description);
            }
            isStepping = true;
            new Step(toMicros - nowMicros, success, result -> {
                        isStepping = false;
                        callback.accept(result);
                    })
                    .pollResult();
        }
    }

    /** The metadata replicas complete an announced step that its own node has abandoned. */
    public void scheduleCompletionIfAnnounced() {
        if (isCompletionScheduled || clock.getGaps().getAnnouncedLengthMicros() == 0) {
            return;
        }
        isCompletionScheduled = true;
        Runnable scheduleAgain = () -> {
            isCompletionScheduled = false;
            scheduleCompletionIfAnnounced();
        };
        context.scheduler.schedule(PHASE_TIMEOUT_MICROS, () -> {
            if (clock.getGaps().getAnnouncedLengthMicros() > 0
                    && context.getState().getMetadataPlacement().isHolder(context.getNodeId())) {
                new Step(Long.MIN_VALUE, AdminResult.accept(""), _ -> scheduleAgain.run()).pollResult();
            } else {
                scheduleAgain.run();
            }
        });
    }

    private final class Step {
        /** The origin of cluster time after the step. */
        private final long originMicros;

        private final AdminResult success;
        private final Consumer<AdminResult> callback;
        private final long startMicros = context.getNowMicros();

        /** The epoch of the last announcement or gap. */
        private int awaitedEpoch = -1;

        private long deadlineMicros;
        private long oldTimeEndMicros;
        private boolean isProposed;
        private boolean isWritingGap;

        Step(long originMicros, AdminResult success, Consumer<AdminResult> callback) {
            this.originMicros = originMicros;
            this.success = success;
            this.callback = callback;
        }

        void pollResult() {
            long nowMicros = context.getNowMicros();
            Topology topology = context.getState().topology();
            ClockGaps gaps = topology.clockGaps();
            if (awaitedEpoch != gaps.findLastEpoch()) {
                awaitedEpoch = gaps.findLastEpoch();
                deadlineMicros = nowMicros + PHASE_TIMEOUT_MICROS;
                oldTimeEndMicros = Long.MAX_VALUE;
            }
            List<Node> pendingNodes = context.getState().nodes().stream()
                    .filter(node -> !knowsLastGap(node.id()))
                    .toList();
            boolean hasQuorum = topology.hasMajorityOfEveryRange(this::knowsLastGap);
            if (hasQuorum) {
                oldTimeEndMicros = Math.min(oldTimeEndMicros, nowMicros + OLD_TIME_LIFETIME_MICROS);
            }
            boolean hasOldTimeEnded = pendingNodes.isEmpty() || nowMicros >= oldTimeEndMicros;
            int nextEpoch = topology.epoch() + 1;
            if (gaps.getAnnouncedLengthMicros() > 0) {
                isProposed = true;
                if (hasOldTimeEnded) {
                    writeGap(topology, micros -> gaps.createAnnouncedGap(nextEpoch, micros));
                }
            } else if (clock.getClusterOriginMicros() + Samples.AGREEMENT_MICROS < originMicros) {
                long lengthMicros = originMicros - clock.getClusterOriginMicros();
                if (hasQuorum) {
                    writeGap(topology, micros -> Gap.createAnnouncement(nextEpoch, micros, lengthMicros));
                }
            } else if (hasOldTimeEnded) {
                callback.accept(success);
                return;
            }
            continuePolling(pendingNodes);
        }

        private void continuePolling(List<Node> pendingNodes) {
            if (context.getNowMicros() >= deadlineMicros) {
                callback.accept(AdminResult.refuse((isProposed
                                ? "the step is incomplete, and may take effect at any later time."
                                : "nothing was changed.")
                        + " Repeat the command once every range has a majority"));
                return;
            }
            pendingNodes.stream()
                    .filter(node -> node.id() != context.getNodeId())
                    .forEach(exchangePings);
            context.scheduler.schedule(POLL_INTERVAL_MICROS, this::pollResult);
        }

        /** {@code createGap} gets a cluster time that is not behind that of any other node. */
        private void writeGap(Topology base, LongFunction<Gap> createGap) {
            if (!isWritingGap) {
                isProposed = true;
                isWritingGap = true;
                gapWriter.addGaps(
                        base.epoch(),
                        () -> clock.isSettled() && clock.mayStartTtl()
                                ? List.of(createGap.apply(clock.getClusterMicros()))
                                : List.of(),
                        () -> isWritingGap = false);
            }
        }

        /** Whether {@code nodeId} has answered since the start of the step, and confirms no time that lacks the last gap. */
        private boolean knowsLastGap(int nodeId) {
            Sample sample = samples.findVote(nodeId);
            return nodeId == context.getNodeId()
                    || (sample != null
                            && sample.pong().pingSentMicros() >= startMicros
                            && sample.pong().gapEpoch() >= awaitedEpoch);
        }
    }
}
