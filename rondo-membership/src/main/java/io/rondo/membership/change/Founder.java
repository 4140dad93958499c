package io.rondo.membership.change;

import io.rondo.membership.message.ControlMessage.IdentityReply;
import io.rondo.membership.message.ControlMessage.IdentityRequest;
import io.rondo.membership.message.ControlMessage.InitReply;
import io.rondo.membership.message.ControlMessage.InitRequest;
import io.rondo.membership.message.Envelope;
import io.rondo.membership.register.Registers;
import io.rondo.membership.ring.Owner;
import io.rondo.membership.ring.RangeShortage;
import io.rondo.membership.ring.RingPlanner;
import io.rondo.membership.runtime.Context;
import io.rondo.membership.runtime.Identity;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.ClusterParameters;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.membership.state.NodeState;
import io.rondo.membership.state.Plan;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Founds a cluster if every listed host answers and none is in one. The cluster exists once its first state is durable
 * here, so a repeated request only hands that state to the hosts that lack it.
 */
public final class Founder {
    private static final long MIN_TIMEOUT_MICROS = 10_000_000;
    private static final long TIMEOUT_MICROS_PER_HOST = 150_000;

    /** The HTTP interface answers after at most 50 s. */
    private static final long MAX_TIMEOUT_MICROS = 40_000_000;

    private static final long RETRY_INTERVAL_MICROS = 100_000;

    /** A host's answer, and the cluster that it was in at the time. */
    private record HostIdentity(@Nullable UUID clusterId, UUID hostId, NodeDescriptor descriptor) {}

    private record Attempt(
            Address client, InitRequest request, long deadlineMicros, Map<Integer, HostIdentity> identities) {}

    private final Context context;
    private final Registers registers;
    private @Nullable Attempt attempt;
    private @Nullable InitReply lastReply;

    public Founder(Context context, Registers registers) {
        this.context = context;
        this.registers = registers;
    }

    /** Hosts that share a machine delay each other while they start their engines. */
    static long computeTimeoutMicros(InitRequest request) {
        return Math.clamp(request.hosts().size() * TIMEOUT_MICROS_PER_HOST, MIN_TIMEOUT_MICROS, MAX_TIMEOUT_MICROS);
    }

    public void onRequest(Envelope envelope, InitRequest request) {
        if (lastReply != null && lastReply.requestId() == request.requestId()) {
            context.send(envelope.address(), lastReply);
        } else if (attempt == null && !request.hosts().isEmpty()) {
            attempt = new Attempt(
                    envelope.address(),
                    request,
                    context.getNowMicros() + computeTimeoutMicros(request),
                    new TreeMap<>());
            continueAttempt(attempt);
        }
    }

    public void onIdentityRequest(Envelope envelope, IdentityRequest request) {
        if (request.hostIndex() >= 0) {
            Identity.markDisclosed(context.files);
        }
        context.send(
                envelope.address(),
                new IdentityReply(
                        request.requestId(), request.hostIndex(), context.identity.hostId(), context.descriptor));
    }

    /** Answers a ping that arrives before this node has joined. The sender may hold a state that lists the node. */
    public void onEarlyPing(Envelope envelope) {
        onIdentityRequest(envelope, IdentityRequest.WITHOUT_INIT);
    }

    public void onIdentityReply(Envelope envelope, IdentityReply reply) {
        HostIdentity identity = new HostIdentity(envelope.clusterId(), reply.hostId(), reply.descriptor());
        if (isAwaited(identity)) {
            context.send(envelope.address(), registers.createReply(List.of()));
        }
        if (attempt != null
                && attempt.request.requestId() == reply.requestId()
                && reply.hostIndex() >= 0
                && reply.hostIndex() < attempt.request.hosts().size()) {
            attempt.identities.put(reply.hostIndex(), identity);
        }
    }

    private void continueAttempt(Attempt current) {
        List<Address> hosts = current.request.hosts();
        AdminResult result = current.identities.size() == hosts.size() ? foundCluster(current) : null;
        List<Integer> awaitedIndexes = IntStream.range(0, hosts.size())
                .filter(index -> isAwaited(current.identities.get(index)))
                .boxed()
                .toList();
        if (result == null && context.getNowMicros() >= current.deadlineMicros) {
            result = AdminResult.refuse("no answer from "
                    + awaitedIndexes.stream().map(hosts::get).toList() + "; start them and repeat the command");
        }
        if (result != null) {
            attempt = null;
            lastReply = new InitReply(current.request.requestId(), result);
            context.send(current.client, lastReply);
            return;
        }
        for (int index : awaitedIndexes) {
            context.send(hosts.get(index), new IdentityRequest(current.request.requestId(), index));
        }
        context.scheduler.schedule(RETRY_INTERVAL_MICROS, () -> continueAttempt(current));
    }

    /** Whether the host has not answered, or is in the directory and does not know it yet. */
    private boolean isAwaited(@Nullable HostIdentity identity) {
        ClusterState state = context.findState();
        return identity == null
                || (identity.clusterId == null && state != null && state.findNode(identity.hostId) != null);
    }

    /** The result, or null while some hosts still lack the state. */
    private @Nullable AdminResult foundCluster(Attempt current) {
        List<HostIdentity> identities = List.copyOf(current.identities.values());
        if (identities.stream().map(HostIdentity::hostId).distinct().count() < identities.size()) {
            return AdminResult.refuse("the hosts " + current.request.hosts() + " name one node twice");
        }
        ClusterParameters parameters = current.request.parameters();
        Set<UUID> clusterIds = new TreeSet<>();
        identities.stream()
                .map(HostIdentity::clusterId)
                .filter(Objects::nonNull)
                .forEach(clusterIds::add);
        if (clusterIds.isEmpty() && context.findState() == null) {
            if (identities.stream().noneMatch(identity -> identity.hostId.equals(context.identity.hostId()))) {
                return AdminResult.refuse(
                        "the hosts " + current.request.hosts() + " do not include " + context.descriptor.address());
            }
            List<String> datacenters = identities.stream()
                    .map(identity -> identity.descriptor.datacenter())
                    .distinct()
                    .sorted()
                    .toList();
            if (datacenters.size() > 1 && datacenters.size() != parameters.replicationFactor()) {
                return AdminResult.refuse("the hosts are in the datacenters " + datacenters
                        + ", but the replication factor is " + parameters.replicationFactor()
                        + "; a cluster has one datacenter, or one for each replica");
            }
            registers.installState(createFirstState(identities, parameters));
        }
        ClusterState state = context.findState();
        if (state != null) {
            clusterIds.add(state.clusterId());
        }
        if (clusterIds.size() > 1) {
            return AdminResult.refuse("the hosts belong to different clusters: " + clusterIds);
        }
        if (state != null && !state.getParameters().equals(parameters)) {
            return AdminResult.refuse("cluster " + state.clusterId() + " already exists, with replication factor "
                    + state.replicationFactor() + " and "
                    + state.getParameters().dataRangeCount() + " ranges");
        }
        return identities.stream().anyMatch(this::isAwaited)
                ? null
                : AdminResult.accept("cluster " + clusterIds.iterator().next() + " is initialized"
                        + Optional.ofNullable(state)
                                .flatMap(RangeShortage::describeShortage)
                                .map(shortage -> ", but " + shortage)
                                .orElse(""));
    }

    private ClusterState createFirstState(List<HostIdentity> identities, ClusterParameters parameters) {
        List<Node> nodes = new ArrayList<>();
        identities.forEach(identity ->
                nodes.add(new Node(nodes.size() + 1, identity.hostId, identity.descriptor, NodeState.ACTIVE)));
        Ranges ranges = new Ranges(parameters.dataRangeCount());
        List<NodeSet> goals = RingPlanner.computeGoals(
                Owner.listOwners(nodes),
                parameters.replicationFactor(),
                Collections.nCopies(ranges.getCount(), NodeSet.of()));
        Topology topology = new Topology(
                1,
                ranges,
                goals.stream()
                        .map(replicas -> Placement.createStable(1, replicas))
                        .toList());
        int release = Math.max(Node.findCommonRelease(nodes), FeatureLevel.LEGACY.release());
        return new ClusterState(
                ClusterState.createClusterId(context.host.clock().getWallMicros(), context.host.random()),
                parameters.replicationFactor(),
                nodes.size() + 1,
                nodes,
                List.of(),
                topology.withFeatureLevel(new FeatureLevel(release, 0)),
                new Plan(goals, 0, 0));
    }
}
