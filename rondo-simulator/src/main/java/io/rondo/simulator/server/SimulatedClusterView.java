package io.rondo.simulator.server;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.StoredValue;
import io.rondo.cql.system.ClusterView;
import io.rondo.membership.register.RegisterName;
import io.rondo.membership.state.ClusterState;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.api.WriteOrigin.ResponseStatus;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Ranges;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.ring.MembershipNode;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The cluster as the production membership of {@code node} knows it. The driver models need no addresses, tokens or events. */
record SimulatedClusterView(MembershipNode node) implements ClusterView {
    private ClusterState getState() {
        return requireNonNull(node.getMembership().getState());
    }

    @Override
    public long getIdCutoffMillis() {
        return 0;
    }

    @Override
    public String getClusterName() {
        return "simulated";
    }

    @Override
    public int getReplicationFactor() {
        return getState().replicationFactor();
    }

    @Override
    public Ranges getRanges() {
        return getState().topology().ranges();
    }

    @Override
    public Node getLocalNode() {
        InetSocketAddress address = InetSocketAddress.createUnresolved(
                node.getProcess().getMachine().toString(), 0);
        return new Node(
                node.getMembership().getHostId(),
                address,
                address,
                "dc1",
                "zone",
                List.of(),
                node.getMembership()
                        .getRegister(RegisterName.SCHEMA)
                        .getCached()
                        .version());
    }

    @Override
    public List<Node> getPeers() {
        return List.of();
    }

    @Override
    public long getSchemaFence() {
        return node.getProcess().getMachine().getSchemaFence();
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return getState().getFeatureLevel();
    }

    @Override
    public long getLatestLossMicros() {
        return getState().topology().getLatestLossMicros();
    }

    @Override
    public int countMetadataLosses() {
        return getState().topology().countMetadataLosses();
    }

    @Override
    public boolean mayLackMajority() {
        return true;
    }

    @Override
    public @Nullable String findImpairment() {
        return null;
    }

    @Override
    public CompletableFuture<Boolean> checkSchemaCoverage(long version) {
        CompletableFuture<Register.Value> refresh = new CompletableFuture<>();
        node.getMembership()
                .getRegister(RegisterName.CLUSTER)
                .refresh(StoredValue.createCallback(refresh, Failure.UNAVAILABLE));
        return refresh.handle((_, error) -> error == null
                && getState()
                        .topology()
                        .intersectsEveryMajority(
                                nodeId -> node.getMembership().getHealth(nodeId).schemaVersion() >= version));
    }

    @Override
    public WriteOrigin createWriteOrigin(long connectionId, long driverTimestamp) {
        NodeProcess process = node.getProcess();
        return new WriteOrigin(
                process.getNodeId(), process.getLoops().getFirst().getIncarnation(), connectionId, driverTimestamp);
    }

    @Override
    public CompletableFuture<ResponseStatus> fetchResponseStatus(WriteOrigin origin) {
        CompletableFuture<ResponseStatus> status = new CompletableFuture<>();
        node.execute(membership -> membership.fetchResponseStatus(origin, status::complete));
        return status;
    }

    @Override
    public void addListener(BiConsumer<Change, InetSocketAddress> listener) {}
}
