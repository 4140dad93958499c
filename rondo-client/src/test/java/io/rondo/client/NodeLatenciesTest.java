package io.rondo.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.metadata.Node;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NodeLatenciesTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final NodeLatencies latencies = new NodeLatencies();
    private final Node first = createNode();
    private final Node second = createNode();

    @Test
    void slowNodeIsAvoidedUntilItsEstimateExpires() {
        latencies.recordResponse(first, 5_000_000, 0);
        latencies.recordResponse(second, 2_000_000, SECOND_NANOS / 2);
        assertThat(latencies.shouldSkip(first, 0, second, 0, SECOND_NANOS / 2)).isTrue();
        assertThat(latencies.shouldSkip(second, 0, first, 0, SECOND_NANOS / 2)).isFalse();
        assertThat(latencies.shouldSkip(first, 0, second, 0, SECOND_NANOS)).isFalse();

        latencies.recordResponse(first, 3_000_000, SECOND_NANOS);
        assertThat(latencies.shouldSkip(first, 0, second, 0, SECOND_NANOS)).isFalse();
    }

    @Test
    void oneSlowResponseChangesNothing() {
        latencies.recordResponse(first, 2_000_000, 0);
        latencies.recordResponse(second, 2_000_000, 0);
        latencies.recordResponse(first, 50_000_000, 0);
        assertThat(latencies.shouldSkip(first, 0, second, 0, 0)).isFalse();
    }

    @Test
    void slowNodeIsPreferredToOneThatRefuses() {
        latencies.recordResponse(first, 50_000_000, 0);
        latencies.recordResponse(second, 2_000_000, 0);
        latencies.recordRefusal(second, 0);
        assertThat(latencies.shouldSkip(first, 0, second, 0, 0)).isFalse();
        assertThat(latencies.shouldSkip(second, 0, first, 0, 0)).isTrue();
    }

    @Test
    void refusingNodeGetsOneRequestAtATimeUntilItResponds() {
        latencies.recordRefusal(first, 0);
        assertThat(latencies.shouldSkip(first, 0, second, 0, SECOND_NANOS)).isFalse();
        assertThat(latencies.shouldSkip(first, 0, second, 0, SECOND_NANOS)).isTrue();

        latencies.recordResponse(first, 2_000_000, SECOND_NANOS);
        assertThat(latencies.shouldSkip(first, 0, second, 0, SECOND_NANOS)).isFalse();
    }

    @Test
    void silentOrCrowdedNodeGetsNoRequestsOfASlowOne() {
        latencies.recordResponse(first, 6_000_000, 0);
        latencies.recordResponse(second, 2_000_000, 0);
        assertThat(latencies.shouldSkip(first, 0, second, 5, 0)).isTrue();
        assertThat(latencies.shouldSkip(first, 0, second, 5, 4_000_000)).isFalse();
        assertThat(latencies.shouldSkip(first, 0, second, 50, 0)).isFalse();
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
