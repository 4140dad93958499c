package io.rondo.membership.gossip;

import io.rondo.membership.message.ControlMessage.Pong;
import io.rondo.membership.message.ControlMessage.ResponseMessage;
import io.rondo.membership.message.ControlMessage.RevisionReply;
import io.rondo.membership.message.ControlMessage.RevisionRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.register.Registers;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Departure;
import io.rondo.membership.state.Liveness;
import io.rondo.membership.state.Node;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Separates a cluster from one that runs on copies of its disks at other addresses. Both have the same cluster and node IDs, so a node
 * of the other looks like a member that has moved. Of two nodes whose directories differ, the one with the lower epoch tells them apart.
 */
public final class CloneFilter {
    private static final long REQUEST_INTERVAL_MICROS = 100_000;
    private static final long ACCEPTANCE_MICROS = 30_000_000;
    private static final long WARNING_INTERVAL_MICROS = 60_000_000;

    private record Sender(int nodeId, Address address) {}

    private final Context context;
    private final Registers registers;
    private final Liveness liveness;
    private final SuccessionRules rules;
    private final Runnable onRemoval;
    private final ContactTimes contacts = new ContactTimes();
    private final Set<Sender> askedSenders = new HashSet<>();
    private final Set<Sender> acceptedSenders = new HashSet<>();
    private final Set<Sender> reportedSenders = new HashSet<>();

    /** @param onRemoval stops the node */
    public CloneFilter(Context context, Registers registers, Liveness liveness, Runnable onRemoval) {
        this.registers = registers;
        this.context = context;
        this.liveness = liveness;
        this.onRemoval = onRemoval;
        this.rules = new SuccessionRules(context, liveness, AddressHistory.recordAddress(context), contacts);
    }

    /** Returns whether {@code envelope} may be handled. Asks a sender that the directory lacks at its address for its cluster state. */
    public boolean admitMessage(Envelope envelope) {
        ClusterState state = context.findState();
        if (state == null || !state.clusterId().equals(envelope.clusterId())) {
            return true;
        }
        Sender sender = new Sender(envelope.nodeId(), envelope.address());
        // A member answers no ping of a node that it has declared lost.
        if (envelope.message() instanceof Pong && isListed(sender) && context.clock.isConfirmed()) {
            contacts.recordMessage(sender.nodeId(), context.clock.getClusterMicros());
        }
        if (envelope.message() instanceof RevisionReply reply) {
            ClusterState senderState = Registers.findWholeState(reply);
            if (senderState != null) {
                boolean isAccepted = checkSender(sender, senderState, reply.versions());
                if (isAccepted) {
                    addTemporarily(acceptedSenders, sender, ACCEPTANCE_MICROS);
                }
                return isAccepted;
            }
        }
        // Patches go only to a sender that is admitted, so each side has checked the other. A whole state is checked
        // above.
        if (isListed(sender)
                || acceptedSenders.contains(sender)
                || state.topology().isLost(sender.nodeId())
                || (envelope.message() instanceof ResponseMessage
                        && state.departures().contains(new Departure(sender.nodeId(), sender.address())))
                || (envelope.message() instanceof RevisionRequest request
                        && request.versions().equals(clearClusterVersion(request.versions())))) {
            return true;
        }
        if (addTemporarily(askedSenders, sender, REQUEST_INTERVAL_MICROS)) {
            context.send(sender.address(), new RevisionRequest(clearClusterVersion(registers.getVersions())));
        }
        return false;
    }

    /** A peer with the result lacks the whole cluster state. */
    private static List<Long> clearClusterVersion(List<Long> versions) {
        return IntStream.range(0, versions.size())
                .mapToObj(index -> index == RegisterName.CLUSTER.ordinal() ? 0 : versions.get(index))
                .toList();
    }

    private boolean isListed(Sender sender) {
        Node listed = context.getState().findNode(sender.nodeId());
        return (listed != null && listed.getAddress().equals(sender.address()))
                || sender.address().equals(context.descriptor.address());
    }

    /** {@code senderVersions} is empty if the sender runs a release that checks no state. */
    private boolean checkSender(Sender sender, ClusterState senderState, List<Long> senderVersions) {
        ClusterState state = context.getRegisteredState();
        if (SuccessionRules.hasSameDirectory(state, senderState)) {
            return true;
        }
        if (senderState.getEpoch() > state.getEpoch()) {
            return rules.keepsMostAddresses(senderState)
                    ? checkOwnCluster(senderState)
                    : checkMovedCluster(sender, senderState, senderVersions);
        }
        // Only the sender can tell whether this state continues its own. It is admitted once it has taken it.
        if (!senderVersions.isEmpty() || !liveness.isUp(sender.nodeId())) {
            if (senderState.getEpoch() < state.getEpoch()) {
                context.send(sender.address(), registers.createReply(clearClusterVersion(senderVersions)));
            } else {
                reportSender(sender, "its cluster has other members or addresses in epoch " + state.getEpoch());
            }
        }
        return false;
    }

    /** A recovery from a survivor that never knew this node reuses the versions of its registers. With that state, it would pass them on. */
    private boolean checkOwnCluster(ClusterState newer) {
        boolean knowsThisNode = newer.findNode(context.identity.hostId()) != null || rules.excludesThisNode(newer);
        if (!knowsThisNode) {
            onRemoval.run();
        }
        return knowsThisNode;
    }

    private boolean checkMovedCluster(Sender sender, ClusterState newer, List<Long> senderVersions) {
        boolean isExcluded = rules.excludesThisNode(newer);
        String contradiction = isExcluded ? null : rules.findContradiction(newer);
        if (contradiction != null) {
            reportSender(sender, contradiction);
            return false;
        }
        if ((isExcluded || !isListed(sender)) && rules.isDisputedByLiveNodes(newer)) {
            if (isExcluded) {
                reportSender(sender, "its cluster has removed this node, but other members may still run");
            }
            return false;
        }
        if (isExcluded) {
            // A clone may have removed this node's copy. Nothing is stored, so a restart returns the node to its own
            // cluster.
            onRemoval.run();
            return false;
        }
        if (Registers.hasNewer(registers.getVersions(), senderVersions)) {
            reportSender(sender, "its cluster has moved without this node's schema or roles");
            return false;
        }
        return true;
    }

    private void reportSender(Sender sender, String reason) {
        if (addTemporarily(reportedSenders, sender, WARNING_INTERVAL_MICROS)) {
            context.host
                    .listener()
                    .onWarning("ignoring node " + sender.nodeId() + " at " + sender.address() + ": " + reason
                            + "; give each cluster only its own nodes as seeds");
        }
    }

    private boolean addTemporarily(Set<Sender> senders, Sender sender, long durationMicros) {
        boolean isNew = senders.add(sender);
        if (isNew) {
            context.scheduler.schedule(durationMicros, () -> senders.remove(sender));
        }
        return isNew;
    }
}
