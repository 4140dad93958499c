package io.rondo.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class NodeSelectorTest {
    private final FakeCluster cluster = new FakeCluster();
    private final CqlSession session = cluster.connect();
    private final NodeSelector selector = new NodeSelector(session);
    private final Node node =
            session.getMetadata().getNodes().values().iterator().next();

    @AfterEach
    void closeAll() {
        session.close();
        cluster.close();
    }

    @Test
    void probesASuspectedNodeOnceInEachInterval() {
        selector.suspectNode(node, 0);

        assertThat(isSelectedFirst(100)).isFalse();
        assertThat(isSelectedFirst(300)).isTrue();
        assertThat(isSelectedFirst(301)).isFalse();

        selector.clearSuspicion(node, toNanos(302));
        assertThat(isSelectedFirst(303)).isTrue();
    }

    @Test
    void avoidsAQuarantinedNodeAlthoughItAnswers() {
        selector.quarantineNode(node, toNanos(60_000), 0);
        selector.suspectNode(node, toNanos(1));
        selector.clearSuspicion(node, toNanos(1000));

        assertThat(isSelectedFirst(1999)).isFalse();
        assertThat(isSelectedFirst(2000)).isTrue();
    }

    /** Whether a statement that names the node is sent there first. */
    private boolean isSelectedFirst(long nowMillis) {
        return selector.selectNodes(SimpleStatement.newInstance("SELECT").setNode(node), toNanos(nowMillis))
                .get(0)
                .equals(node);
    }

    private static long toNanos(long millis) {
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
