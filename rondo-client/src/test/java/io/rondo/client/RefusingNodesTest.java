package io.rondo.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.metadata.Node;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RefusingNodesTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final RefusingNodes nodes = new RefusingNodes();
    private final Node first = createNode();
    private final Node second = createNode();

    @Test
    void refusingNodeGetsOneRequestAtATimeUntilItResponds() {
        nodes.addNode(first, 0);
        assertThat(nodes.shouldSkip(first, second, 0)).isTrue();
        assertThat(nodes.shouldSkip(second, first, 0)).isFalse();
        assertThat(nodes.shouldSkip(first, second, SECOND_NANOS)).isFalse();
        assertThat(nodes.shouldSkip(first, second, SECOND_NANOS)).isTrue();

        nodes.removeNode(first);
        assertThat(nodes.shouldSkip(first, second, SECOND_NANOS)).isFalse();
    }

    @Test
    void noNodeIsSkippedForAnotherThatRefuses() {
        nodes.addNode(first, 0);
        nodes.addNode(second, 0);
        assertThat(nodes.shouldSkip(first, second, 0)).isFalse();
    }

    /** It serves only as a key. */
    private static Node createNode() {
        Object identity = new Object();
        return (Node) Proxy.newProxyInstance(
                Node.class.getClassLoader(),
                new Class<?>[] {Node.class},
                (proxy, method, arguments) -> method.invoke(identity, arguments));
    }
}
