package io.rondo.membership.change;

import io.rondo.membership.message.ControlMessage.SurveyReply;
import io.rondo.membership.message.ControlMessage.SurveyRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.Registers;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.AcceptedLoss;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Liveness;
import io.rondo.membership.state.LossReport;
import io.rondo.membership.state.LossReport.RangeLoss;
import io.rondo.membership.state.Node;
import io.rondo.protocol.ring.NodeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code admin recover-range}. It first surveys every remaining node, which proves that their engines run and shows
 * how complete each replica is. It then publishes the forced placements.
 */
public final class RangeRecovery {
    private static final long RETRY_INTERVAL_MICROS = 250_000;
    private static final long TIMEOUT_MICROS = 10_000_000;

    /** A state that is forced without consensus skips the epochs that only the lost nodes may have seen. */
    private static final int SKIPPED_EPOCH_COUNT = 10_000;

    /** It also skips the IDs of the nodes that may have joined in those epochs. */
    private static final int SKIPPED_NODE_ID_COUNT = 1000;

    private record Survey(
            long requestId,
            int epoch,
            NodeSet lostIds,
            AcceptedLoss acceptedLoss,
            Consumer<LossReport> callback,
            long deadlineMicros,
            Map<Integer, SurveyReply> replies) {}

    private final Context context;
    private final Registers registers;
    private final Liveness liveness;
    private final StateUpdater updater;
    private final ClockLead clockLead;
    private @Nullable Survey survey;

    public RangeRecovery(Context context, Registers registers, Liveness liveness) {
        this.context = context;
        this.registers = registers;
        this.liveness = liveness;
        this.clockLead = new ClockLead(context);
        this.updater = new StateUpdater(context, registers.get(RegisterName.CLUSTER));
    }

    public void recoverRanges(NodeSet lostIds, AcceptedLoss acceptedLoss, Consumer<LossReport> callback) {
        if (!context.isReady()) {
            callback.accept(LossReport.refuse("this node has not started its engines"));
        } else if (survey != null) {
            callback.accept(LossReport.refuse("another 'recover-range' is running at this node"));
        } else {
            survey = new Survey(
                    context.host.random().nextLong(),
                    context.getState().getEpoch(),
                    lostIds,
                    acceptedLoss,
                    callback,
                    context.getNowMicros() + TIMEOUT_MICROS,
                    new TreeMap<>());
            continueSurvey(survey);
        }
    }

    public void onRequest(Envelope envelope, SurveyRequest request) {
        if (context.isReady()) {
            List<Long> versions = registers.getVersions();
            context.host
                    .rangeStatuses()
                    .collect(statuses -> context.host
                            .executor()
                            .execute(() -> context.send(
                                    envelope.address(), new SurveyReply(request.requestId(), versions, statuses))));
        }
    }

    public void onReply(Envelope envelope, SurveyReply reply) {
        if (survey != null && survey.requestId == reply.requestId()) {
            survey.replies.put(envelope.nodeId(), reply);
        }
    }

    private void continueSurvey(Survey current) {
        LossRules rules = LossRules.fromSurvey(context.getState(), current.lostIds, current.replies);
        if (rules.isMetadataLost()) {
            // The registers continue from the caches, which gossip must first bring to the same version.
            current.replies.values().removeIf(reply -> !reply.versions().equals(registers.getVersions()));
        }
        List<Node> awaitedNodes = rules.getRemainingNodes().stream()
                .filter(node -> !current.replies.containsKey(node.id()))
                .toList();
        String refusal = rules.findRefusal(liveness, context.getNodeId());
        if (refusal == null && !awaitedNodes.isEmpty() && context.getNowMicros() < current.deadlineMicros) {
            context.sendToAll(awaitedNodes, new SurveyRequest(current.requestId));
            context.scheduler.schedule(RETRY_INTERVAL_MICROS, () -> continueSurvey(current));
            return;
        }
        survey = null;
        if (isDone(context.getState(), current)) {
            current.callback.accept(
                    new LossReport(AdminResult.accept("these ranges have already been recovered"), List.of()));
        } else if (refusal != null) {
            current.callback.accept(LossReport.refuse(refusal));
        } else if (!awaitedNodes.isEmpty()) {
            current.callback.accept(LossReport.refuse("no answer in epoch "
                    + rules.state().getEpoch() + " from " + awaitedNodes + "; repeat the command"));
        } else if (!rules.hasEffect()) {
            current.callback.accept(LossReport.refuse(
                    "no range has damaged rows on its only replica; name lost nodes with --lost-nodes"));
        } else {
            finishSurvey(current, rules);
        }
    }

    private void finishSurvey(Survey finished, LossRules rules) {
        if (finished.acceptedLoss == AcceptedLoss.NOTHING) {
            List<RangeLoss> losses = listLosses(rules, finished);
            String reason = losses.size()
                    + (finished.lostIds.size() > 0
                            ? " ranges have no majority"
                            : " ranges have damaged rows on their only replica");
            finished.callback.accept(LossReport.createPreview(reason, losses));
            return;
        }
        List<RangeLoss> losses = new ArrayList<>();
        Consumer<AdminResult> callback = result -> {
            if (result.isAccepted()) {
                context.host.listener().onWarning("data loss was accepted: " + result.message());
            }
            finished.callback.accept(new LossReport(result, result.isAccepted() ? List.copyOf(losses) : List.of()));
        };
        if (rules.isMetadataLost()) {
            StateEditor editor = new StateEditor(
                    context.getRegisteredState(),
                    context.clock.getClusterMicros(),
                    rules.state().getEpoch() + SKIPPED_EPOCH_COUNT);
            editor.skipNodeIds(SKIPPED_NODE_ID_COUNT);
            AdminResult result = forceRanges(editor, finished, losses);
            if (result.isAccepted()) {
                registers.installState(editor.build());
            }
            callback.accept(result);
        } else {
            updater.submit(editor -> forceRanges(editor, finished, losses), callback);
        }
    }

    /** A {@link StateUpdater.Change}, which leaves what it has forced in {@code losses}. Other ranges may have moved. */
    private AdminResult forceRanges(StateEditor editor, Survey finished, List<RangeLoss> losses) {
        if (!isDone(editor.getBase(), finished)) {
            LossRules rules = LossRules.fromSurvey(editor.getBase(), finished.lostIds, finished.replies);
            losses.clear();
            losses.addAll(listLosses(rules, finished));
            if (editor.isChanged()
                    || !rules.hasEffect()
                    || losses.size() != rules.findRanges().cardinality()) {
                return AdminResult.refuse("the ring has changed meanwhile; repeat the command");
            }
            long partialCount = losses.stream().filter(RangeLoss::isPartial).count();
            if (partialCount > 0 && finished.acceptedLoss != AcceptedLoss.ANY_ROWS) {
                return AdminResult.refuse("the survivors of " + partialCount
                        + " ranges were copying or repairing them, or have no copy, and lack rows of any age."
                        + " Nothing was changed; restore a backup, or add --accept-partial-copies");
            }
            rules.forceRanges(editor, losses, context.clock.getLatestMicros());
        }
        return AdminResult.accept(losses.size()
                + (finished.lostIds.size() == 0
                        ? " ranges continue without their damaged rows"
                        : " ranges continue from their survivors, and the nodes " + finished.lostIds + " are removed"));
    }

    private List<RangeLoss> listLosses(LossRules rules, Survey finished) {
        return rules.selectSurvivors(finished.replies).stream()
                .map(loss -> loss.isPartial()
                        ? loss
                        : loss.withCompleteMicros(clockLead.toEarliestDateMicros(loss.completeMicros())))
                .toList();
    }

    private static boolean isDone(ClusterState state, Survey survey) {
        return survey.lostIds.size() > 0
                ? survey.lostIds.stream().allMatch(state.topology()::isLost)
                : state.topology().losses().stream().anyMatch(loss -> loss.epoch() > survey.epoch);
    }
}
