package io.rondo.cql.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.priority.LowPriorityService;
import io.rondo.cql.system.ClusterView;
import io.rondo.cql.system.ClusterView.Change;
import io.rondo.testing.KnownBug;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** The local node has just started. As in gossip, each peer starts as down, and only a change is announced. */
class BackgroundScansTest {
    private static final ClusterView.Node BUILDER = createNode(1);
    private static final ClusterView.Node LOCAL_NODE = createNode(2);
    private static final ClusterView.Node LIVE_PEER = createNode(3);

    private final List<BiConsumer<Change, InetSocketAddress>> listeners = new ArrayList<>();
    private final BackgroundScans scans = new BackgroundScans(createEnvironment());

    @Test
    void scanOfANodeThatGoesDownIsAdopted() {
        announceChange(Change.UP, LIVE_PEER);
        announceChange(Change.UP, BUILDER);
        assertThat(scans.isResponsibleFor(BUILDER.hostId())).isFalse();

        announceChange(Change.DOWN, BUILDER);

        assertThat(scans.isResponsibleFor(BUILDER.hostId())).isTrue();
    }

    @Test
    void scanOfANodeThatWasDownAtTheStartIsAdopted() {
        announceChange(Change.UP, LIVE_PEER);

        boolean isResponsible = scans.isResponsibleFor(BUILDER.hostId());

        KnownBug.expectFailure("X211", () -> assertThat(isResponsible).isTrue());
    }

    private void announceChange(Change change, ClusterView.Node node) {
        listeners.forEach(listener -> listener.accept(change, node.clientAddress()));
    }

    /** Has only the parts that the choice of the responsible node needs. */
    private Environment createEnvironment() {
        LowPriorityService lowPriority = new LowPriorityService(1, () -> 0, () -> 0);
        return new Environment(
                null,
                null,
                createClusterView(),
                null,
                null,
                null,
                null,
                null,
                null,
                lowPriority,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    @SuppressWarnings("unchecked") // The parameter type of addListener.
    private ClusterView createClusterView() {
        return (ClusterView) Proxy.newProxyInstance(
                ClusterView.class.getClassLoader(),
                new Class<?>[] {ClusterView.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "getLocalNode" -> LOCAL_NODE;
                    case "getPeers" -> List.of(BUILDER, LIVE_PEER);
                    case "addListener" -> listeners.add((BiConsumer<Change, InetSocketAddress>) arguments[0]);
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private static ClusterView.Node createNode(int nodeId) {
        InetSocketAddress address = InetSocketAddress.createUnresolved("node" + nodeId, 9042);
        return new ClusterView.Node(new UUID(0, nodeId), address, address, "dc1", "zone", List.of(), 0);
    }
}
