package io.rondo.membership;

import static io.rondo.membership.fake.FakeCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.fake.FakeCluster;
import io.rondo.membership.fake.FakeNode;
import io.rondo.membership.state.AdminResult;
import io.rondo.membership.state.Node;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 3 starts with an empty data directory, as when its volume is not mounted. */
class ReplacementTest {
    private final FakeCluster cluster = FakeCluster.start(3);
    private final FakeNode node = cluster.getNode(3);

    @ParameterizedTest
    @CsvSource({"1, 3, 0", "1, 4, 0", "2, 3, 0", "2, 5, 0", "1, 3, 8", "1, 4, 8"})
    void cancelRestoresTheOriginalNode(int emptyStartCount, int cancelledNodeId, int finishedMoveCount) {
        Map<String, byte[]> originalFiles = Map.copyOf(node.files);
        for (int index = 0; index < emptyStartCount; index++) {
            startEmptyNode();
        }
        cluster.waitUntil(60 * SECOND, () -> cluster.checker.finishedMoveCount >= finishedMoveCount);
        node.wipe();
        node.files.putAll(originalFiles);
        node.start();
        cluster.events.runFor(10 * SECOND);

        AdminResult result = cancelChange(cancelledNodeId);

        assertThat(result.isAccepted()).as(result.message()).isTrue();
        cluster.waitUntilStable();
        assertThat(cluster.getNewestState().nodes()).map(Node::id).containsExactly(1, 2, 3);
    }

    @Test
    void cancelIsRefusedWhileTheReplacementRuns() {
        node.isStalled = true;
        startEmptyNode();
        cluster.events.runFor(SECOND);

        assertThat(cancelChange(3).message()).contains("stop");
    }

    /** A coordinator that was suspended still lists the original as up, and has not heard from the replacement. */
    @Test
    void replacementThatIsCancelledAsItStartsDoesNotClaimTheAddress() {
        FakeNode coordinator = cluster.getNode(2);
        node.wipe();
        coordinator.suspend(10 * SECOND);
        cluster.isLinkCut =
                (sender, _) -> sender == node && cluster.getNewestState().findNode(4) != null;
        node.start();
        cluster.waitUntil(20 * SECOND, () -> coordinator.membership.getState().findNode(4) != null);
        AdminResult result = cluster.request(coordinator, (membership, callback) -> membership.cancel(3, callback));
        assertThat(result.isAccepted()).as(result.message()).isTrue();
        cluster.isLinkCut = (_, _) -> false;

        for (int index = 0; index < 5000; index++) {
            cluster.events.runFor(1000);
            assertThat(coordinator.membership.getState().nodes())
                    .map(Node::getAddress)
                    .doesNotHaveDuplicates();
        }
    }

    private void startEmptyNode() {
        node.wipe();
        node.start();
        cluster.waitUntil(30 * SECOND, node::isReady);
    }

    private AdminResult cancelChange(int nodeId) {
        return cluster.request(cluster.getNode(1), (membership, callback) -> membership.cancel(nodeId, callback));
    }
}
