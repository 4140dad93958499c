package io.rondo.membership.change;

import io.rondo.membership.gossip.Gossiper;
import io.rondo.membership.message.ControlMessage.ProgressReply;
import io.rondo.membership.message.ControlMessage.ProgressRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.RangeStatus;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Answers a driver's requests for the statuses of this node's moving ranges. A node without ranges may have the only copy of some of the
 * archive's log, so it answers only once it has uploaded that.
 */
public final class ProgressReporter {
    private static final int MAX_WAITING_DRIVERS = 16;

    private final Context context;
    private final Gossiper gossiper;
    /** The epoch that each driver asked for. */
    private final Map<Address, Integer> waitingDrivers = new TreeMap<>();

    private boolean isCollecting;

    public ProgressReporter(Context context, Gossiper gossiper) {
        this.context = context;
        this.gossiper = gossiper;
    }

    public void onRequest(Envelope envelope, ProgressRequest request) {
        if (!context.isReady() || waitingDrivers.size() >= MAX_WAITING_DRIVERS) {
            return;
        }
        waitingDrivers.put(envelope.address(), request.epoch());
        if (request.epoch() > context.getState().getEpoch()) {
            gossiper.fetchFrom(envelope.nodeId());
        }
        answerDrivers();
    }

    /** Answers the requests for epochs that the engines have been given. */
    public void answerDrivers() {
        ClusterState state = context.getState();
        List<Address> drivers = waitingDrivers.entrySet().stream()
                .filter(entry -> entry.getValue() <= state.getEpoch())
                .map(Map.Entry::getKey)
                .toList();
        if (isCollecting || drivers.isEmpty()) {
            return;
        }
        isCollecting = true;
        drivers.forEach(waitingDrivers::remove);
        context.host
                .rangeStatuses()
                .collect(statuses -> context.host.executor().execute(() -> {
                    isCollecting = false;
                    List<RangeStatus> moving = statuses.stream()
                            .filter(status -> state.topology()
                                            .getPlacement(status.range())
                                            .phase()
                                    != Placement.Phase.STABLE)
                            .toList();
                    Runnable reply = () -> drivers.forEach(
                            driver -> context.send(driver, new ProgressReply(state.getEpoch(), moving)));
                    if (state.listUploadingLeavers().stream().anyMatch(node -> node.id() == context.getNodeId())) {
                        context.host
                                .listener()
                                .runIfLogUploaded(() -> context.host.executor().execute(reply));
                    } else {
                        reply.run();
                    }
                    answerDrivers();
                }));
    }
}
