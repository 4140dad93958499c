package io.rondo.membership.change;

import io.rondo.membership.message.ControlMessage;
import io.rondo.membership.message.ControlMessage.IdentityReply;
import io.rondo.membership.message.ControlMessage.IdentityRequest;
import io.rondo.membership.message.ControlMessage.JoinRefusal;
import io.rondo.membership.message.ControlMessage.JoinRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.runtime.Identity;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks the seeds in turn for an entry in the directory, until the directory describes this node as it is configured. */
public final class Joiner {
    private static final long RETRY_INTERVAL_MICROS = 250_000;
    private static final long WARNING_INTERVAL_MICROS = 10_000_000;

    /** A delayed request can restore an old address. */
    private static final long CHECK_INTERVAL_MICROS = 5_000_000;

    private final Context context;
    private final List<Address> seeds;
    private final int replacedNodeId;
    private int attemptCount;
    private long nextWarningMicros;
    private @Nullable String refusalReason;

    public Joiner(Context context, List<Address> seeds, int replacedNodeId) {
        this.context = context;
        this.seeds = seeds;
        this.replacedNodeId = replacedNodeId;
        this.nextWarningMicros = context.getNowMicros() + WARNING_INTERVAL_MICROS;
    }

    public void requestJoin() {
        ClusterState state = context.findState() == null ? null : context.getRegisteredState();
        if (state != null && state.getNode(context.getNodeId()).descriptor().equals(getRegistrableDescriptor())) {
            nextWarningMicros = context.getNowMicros() + CHECK_INTERVAL_MICROS + WARNING_INTERVAL_MICROS;
            context.scheduler.schedule(CHECK_INTERVAL_MICROS, this::requestJoin);
            return;
        }
        ControlMessage request = state == null ? IdentityRequest.WITHOUT_INIT : createRequest();
        if (context.isReady()) {
            context.send(context.descriptor.address(), request);
        }
        // Until gossip has carried its address, the node's own engines may be unreachable.
        List<Address> contacts = state == null
                ? listOtherSeeds()
                : Stream.concat(
                                listOtherSeeds().stream(),
                                state.nodes().stream().map(Node::getAddress))
                        .toList();
        if (!contacts.isEmpty() && !context.isAddressRegistered()) {
            context.send(contacts.get(Math.floorMod(attemptCount++, contacts.size())), request);
        }
        if (context.getNowMicros() >= nextWarningMicros) {
            nextWarningMicros = context.getNowMicros() + WARNING_INTERVAL_MICROS;
            context.host
                    .listener()
                    .onWarning("this node is not registered at " + context.descriptor.address() + " yet: "
                            + describeFailure());
        }
        context.scheduler.schedule(RETRY_INTERVAL_MICROS, this::requestJoin);
    }

    /** An empty node discloses its host ID only to a seed that has answered as a member. */
    public void onIdentityReply(Envelope envelope, IdentityReply reply) {
        if (context.findState() == null && envelope.clusterId() != null && reply.hostIndex() < 0) {
            Identity.markDisclosed(context.files);
            context.send(envelope.address(), createRequest());
        }
    }

    public void onRefusal(JoinRefusal refusal) {
        refusalReason = refusal.reason();
    }

    private NodeDescriptor getRegistrableDescriptor() {
        ClusterState state = context.findState();
        return state == null ? context.descriptor : context.descriptor.restrictTo(state.getFeatureLevel());
    }

    private String describeFailure() {
        if (refusalReason != null) {
            return refusalReason;
        }
        return context.findState() == null
                ? "none of the seeds " + listOtherSeeds()
                        + " has answered as a member; a new cluster needs 'admin init'"
                : "no member has confirmed it; check that they reach this address, and their logs for failed TLS handshakes";
    }

    private JoinRequest createRequest() {
        return new JoinRequest(context.identity.hostId(), getRegistrableDescriptor(), replacedNodeId);
    }

    private List<Address> listOtherSeeds() {
        return seeds.stream()
                .filter(seed -> !seed.equals(context.descriptor.address()))
                .toList();
    }
}
