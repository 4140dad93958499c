package io.rondo.membership.gossip;

import io.rondo.membership.message.ControlMessage.RevisionReply;
import io.rondo.membership.message.ControlMessage.RevisionRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.register.Registers;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Liveness;
import io.rondo.membership.state.Node;
import java.util.HashSet;
import java.util.Set;

/**
 * Separates a cluster from one that runs on copies of its disks at other addresses. Both have the same cluster and node IDs, so a node
 * of the other looks like a member that has moved. Its cluster state tells them apart, by the address at which it lists this node.
 */
public final class CloneFilter {
    private static final long REQUEST_INTERVAL_MICROS = 100_000;
    private static final long ACCEPTANCE_MICROS = 30_000_000;
    private static final long WARNING_INTERVAL_MICROS = 60_000_000;

    private record Sender(int nodeId, Address address) {}

    private final Context context;
    private final Registers registers;
    private final Liveness liveness;
    private final AddressHistory history;
    private final Set<Sender> askedSenders = new HashSet<>();
    private final Set<Sender> acceptedSenders = new HashSet<>();
    private final Set<Sender> reportedSenders = new HashSet<>();

    public CloneFilter(Context context, Registers registers, Liveness liveness) {
        this.registers = registers;
        this.context = context;
        this.liveness = liveness;
        this.history = AddressHistory.recordAddress(context);
    }

    /** Returns whether {@code envelope} may be handled. Asks a sender that the directory lacks at its address for its cluster state. */
    public boolean admitMessage(Envelope envelope) {
        ClusterState state = context.findState();
        if (state == null
                || !state.clusterId().equals(envelope.clusterId())
                || envelope.message() instanceof RevisionRequest) {
            return true;
        }
        Sender sender = new Sender(envelope.nodeId(), envelope.address());
        Node listed = state.findNode(sender.nodeId());
        if ((listed != null && listed.getAddress().equals(sender.address()))
                || sender.address().equals(context.descriptor.address())
                || acceptedSenders.contains(sender)) {
            return true;
        }
        RevisionReply reply = envelope.message() instanceof RevisionReply message ? message : null;
        ClusterState senderState = reply == null ? null : Registers.findWholeState(reply);
        if (reply != null && senderState != null) {
            if (hasDivergedBeforeJoin(sender, senderState, reply)) {
                reportSender(sender, "its cluster diverged from this one before this node joined");
                return false;
            }
            return checkSender(sender, senderState) && addTemporarily(acceptedSenders, sender, ACCEPTANCE_MICROS);
        }
        if (addTemporarily(askedSenders, sender, REQUEST_INTERVAL_MICROS)) {
            context.send(sender.address(), registers.createWholeStateRequest());
        }
        return false;
    }

    private boolean checkSender(Sender sender, ClusterState senderState) {
        Node self = senderState.findNode(context.identity.hostId());
        if (self != null && history.isAddressOfCopy(self.getAddress(), senderState.getEpoch())) {
            reportSender(sender, "in its cluster, a copy of this node's data directory runs at " + self.getAddress());
            return false;
        }
        // A state that lacks this node's address is outdated, or has diverged. A member has not moved while it is up
        // elsewhere.
        return (self != null && self.getAddress().equals(context.descriptor.address()))
                || !liveness.isUp(sender.nodeId());
    }

    /** A {@code senderState} that has never listed this node is either an earlier state of this cluster, or that of a clone. */
    private boolean hasDivergedBeforeJoin(Sender sender, ClusterState senderState, RevisionReply reply) {
        ClusterState state = context.getRegisteredState();
        if (senderState.findNode(context.identity.hostId()) != null
                || senderState.departedHostIds().contains(context.identity.hostId())
                || state.topology().isLost(sender.nodeId())) {
            return false;
        }
        if (senderState.getEpoch() >= state.getEpoch()) {
            return true;
        }
        Node current = state.findNode(sender.nodeId());
        if (current == null) {
            return Registers.hasOtherRegisters(reply);
        }
        // A member that had registered its current address after senderState would have a later state.
        Node earlier = senderState.findNode(sender.nodeId());
        return earlier != null
                && earlier.getAddress().equals(sender.address())
                && !current.getAddress().equals(sender.address())
                && !current.getAddress().equals(sender.address().toVacated());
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
