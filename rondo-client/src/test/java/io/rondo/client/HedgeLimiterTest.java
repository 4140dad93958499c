package io.rondo.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.Node;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HedgeLimiterTest {
    private static final List<Node> NODES = createNodes();
    private static final Node SLOW_NODE = NODES.get(0);
    private static final Node FIRST_CANDIDATE = NODES.get(1);
    private static final Node SECOND_CANDIDATE = NODES.get(2);
    private static final int REQUEST_COUNT = 1000;

    private final HedgeLimiter limiter = new HedgeLimiter(0);

    @Test
    void allowsOnlyTheMinimumRateWhileNoNodeAnswers() {
        assertThat(acquireTargets(10)).hasSize(HedgeLimiter.BURST_SIZE);
        assertThat(acquireTargets(20)).isEmpty();
        assertThat(acquireTargets(10 + HedgeLimiter.INTERVAL_NANOS)).hasSize(1);
    }

    @Test
    void hedgesEveryRequestFromASilentNodeToAnyNodeThatAnswers() {
        acquireTargets(10);

        limiter.recordAnswer(SECOND_CANDIDATE, 15);

        assertThat(acquireTargets(20)).hasSize(REQUEST_COUNT).containsOnly(SECOND_CANDIDATE);
    }

    @Test
    void allowsAShareOfTheAnswersWhileTheSlowNodeAnswersToo() {
        acquireTargets(10);

        recordAnswers(SLOW_NODE, 2 * HedgeLimiter.ANSWERS_PER_HEDGE);
        recordAnswers(FIRST_CANDIDATE, 3 * HedgeLimiter.ANSWERS_PER_HEDGE);

        assertThat(acquireTargets(20)).hasSize(5).containsOnly(FIRST_CANDIDATE);
    }

    @Test
    void limitsTheBurstWhenEveryNodeStallsAfterManyAnswers() {
        recordAnswers(FIRST_CANDIDATE, 100_000);

        assertThat(acquireTargets(100)).hasSize(HedgeLimiter.MAX_HEDGE_CREDITS + HedgeLimiter.BURST_SIZE);
    }

    private void recordAnswers(Node node, int count) {
        for (int index = 0; index < count; index++) {
            limiter.recordAnswer(node, 15);
        }
    }

    /** Returns the targets of the hedges that are allowed, for requests that were sent to the slow node at time 0. */
    private List<Node> acquireTargets(long nowNanos) {
        return Stream.generate(
                        () -> limiter.acquireTarget(SLOW_NODE, 0, List.of(FIRST_CANDIDATE, SECOND_CANDIDATE), nowNanos))
                .limit(REQUEST_COUNT)
                .filter(Objects::nonNull)
                .toList();
    }

    private static List<Node> createNodes() {
        try (FakeCluster cluster = new FakeCluster();
                CqlSession session = cluster.connect()) {
            return List.copyOf(session.getMetadata().getNodes().values());
        }
    }
}
