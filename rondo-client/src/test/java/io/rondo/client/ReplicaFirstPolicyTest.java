package io.rondo.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverConfigLoader;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import com.datastax.oss.driver.internal.core.session.DefaultSession;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class ReplicaFirstPolicyTest {
    private static final SimpleStatement UNROUTED_READ =
            SimpleStatement.newInstance("SELECT").setIdempotent(true);

    /** Its replicas are nodes 4, 5 and 6. */
    private static final SimpleStatement READ =
            UNROUTED_READ.setRoutingKeyspace("test").setRoutingToken(new Murmur3Token(4));

    @Test
    void refusedReadGoesOnlyToTheReplicas() {
        assertThat(listAttempts(READ, Set.of())).containsExactlyInAnyOrder(4, 5, 6);
    }

    @Test
    void noNonReplicaReplacesOneDisconnectedReplica() {
        assertThat(listAttempts(READ, Set.of(5))).containsExactlyInAnyOrder(4, 6);
    }

    @Test
    void twoNonReplicasFollowTheOnlyConnectedReplica() {
        assertThat(listAttempts(READ, Set.of(4, 6))).startsWith(5).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void successorsOnTheRingReplaceReplicasThatAreNotYetConnected() {
        assertThat(listAttempts(READ, Set.of(4, 5, 6))).containsExactlyInAnyOrder(7, 8, 9);
    }

    @Test
    void refusedReadWithoutRoutingKeyGoesToThreeNodes() {
        assertThat(listAttempts(UNROUTED_READ, Set.of())).hasSize(3).doesNotHaveDuplicates();
    }

    @Test
    void replicaWithAnUnansweredTimedOutRequestIsNotTriedBeforeBusierOnes() {
        try (FakeCluster cluster = new FakeCluster(12);
                CqlSession session = connect(cluster, Set.of())) {
            Node silentNode = session.getMetadata().getNodes().get(new UUID(0, 4));
            assertThatThrownBy(() -> session.execute(READ.setNode(silentNode).setTimeout(Duration.ofMillis(500))))
                    .isInstanceOf(DriverTimeoutException.class);
            await().until(() ->
                    ((DefaultSession) session).getPools().get(silentNode).getOrphanedIds() == 1);

            for (int requestCount = 2; requestCount <= 30; requestCount++) {
                var unused = session.executeAsync(READ);
                await().until(cluster.requests::size, Predicate.isEqual(requestCount));
            }

            assertThat(cluster.requests)
                    .extracting(FakeCluster.Request::nodeIndex)
                    .containsOnlyOnce(4);
        }
    }

    /** A sick node refuses requests before it closes its connections, which would fail the next ones. */
    @Test
    void replicaThatHasRefusedGetsAtMostOneRequestASecond() {
        try (FakeCluster cluster = new FakeCluster(12);
                CqlSession session = connect(cluster, Set.of())) {
            cluster.handler = request -> request.reply(
                    request.nodeIndex() == 4
                            ? new com.datastax.oss.protocol.internal.response.Error(ErrorCode.IS_BOOTSTRAPPING, "sick")
                            : FakeCluster.createRow(FakeCluster.Cell.ofText("value", "")));
            long startNanos = System.nanoTime();

            for (int index = 0; index < 200; index++) {
                session.execute(READ);
            }

            long elapsedSeconds =
                    Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
            assertThat(cluster.requests.stream()
                            .filter(request -> request.nodeIndex() == 4)
                            .count())
                    .isLessThanOrEqualTo(1 + elapsedSeconds);
        }
    }

    private static CqlSession connect(FakeCluster cluster, Set<Integer> disconnectedIndexes) {
        return cluster.connect(
                DriverConfigLoader.programmaticBuilder()
                        .withClass(DefaultDriverOption.LOAD_BALANCING_POLICY_CLASS, ReplicaFirstPolicy.class)
                        .withDuration(DefaultDriverOption.REQUEST_TIMEOUT, Duration.ofSeconds(30)),
                disconnectedIndexes);
    }

    /** Returns the indexes of the nodes that receive {@code statement} when all twelve refuse it. */
    private static List<Integer> listAttempts(SimpleStatement statement, Set<Integer> disconnectedIndexes) {
        try (FakeCluster cluster = new FakeCluster(12);
                CqlSession session = connect(cluster, disconnectedIndexes)) {
            cluster.handler = request -> request.reply(
                    new com.datastax.oss.protocol.internal.response.Error(ErrorCode.OVERLOADED, "overloaded"));
            assertThatThrownBy(() -> session.execute(statement)).isInstanceOf(AllNodesFailedException.class);
            return cluster.requests.stream().map(FakeCluster.Request::nodeIndex).toList();
        }
    }
}
