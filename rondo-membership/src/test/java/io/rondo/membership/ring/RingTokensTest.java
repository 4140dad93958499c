package io.rondo.membership.ring;

import static io.rondo.membership.fake.FakeCluster.describeNode;
import static io.rondo.membership.ring.PlannedRing.RANGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.metadata.token.Token;
import com.datastax.oss.driver.internal.core.context.InternalDriverContext;
import com.datastax.oss.driver.internal.core.metadata.token.DefaultReplicationStrategyFactory;
import com.datastax.oss.driver.internal.core.metadata.token.Murmur3Token;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.FailureDomains;
import io.rondo.membership.state.Move;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeState;
import io.rondo.membership.state.Plan;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Ranges;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RingTokensTest {
    private static final Ranges RANGES = new Ranges(RANGE_COUNT);
    private static final long MISROUTED_TOKEN_COUNT = 1 << 23;

    @Property(tries = 100)
    void driverComputesTrueReplicas(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        int zoneCount = List.of(1, 2, 3, 3, 3, 4, 7).get(random.nextInt(7));
        PlannedRing ring = PlannedRing.create(
                        random.nextInt(1, 20),
                        zoneCount,
                        List.of(1, 2, 3, 3, 3, 5).get(random.nextInt(6)))
                .addNodes(random.nextInt(1, 8), zoneCount)
                .removeNode(1);

        assertThat(countMisroutedRanges(ring, RingTokens.compute(ring.toState())))
                .isZero();
    }

    @Test
    void driverComputesTheReplicaOfEachDatacenter() {
        PlannedRing ring = PlannedRing.create(14, 3, 3)
                .withDescriptors(node ->
                        describeNode(node.getAddress(), "dc" + node.id() % 3, "rack" + node.id() % 2, node.id()));

        assertThat(countMisroutedRanges(ring, RingTokens.compute(ring.toState())))
                .isZero();
    }

    @Test
    void driverThatLearnsOnlyNewNodesComputesTrueReplicas() {
        PlannedRing ring = PlannedRing.create(3, 3, 3);
        Map<Integer, List<Long>> knownTokens = new HashMap<>(RingTokens.compute(ring.toState()));
        for (int addedCount : new int[] {9, 1, 2, 30, 255, 30, 30, 300, 300}) {
            ring = ring.addNodes(addedCount, 3);
            RingTokens.compute(ring.toState()).forEach(knownTokens::putIfAbsent);

            assertThat(countMisroutedRanges(ring, knownTokens)).isZero();
        }
    }

    @Test
    void driversGetTheFinalTokensDuringAJoin() {
        PlannedRing before = PlannedRing.create(6, 3, 3);
        PlannedRing after = before.addNodes(3, 3);
        ClusterState joining =
                createPlannedState(before, after, node -> node.id() > 6 ? node.withState(NodeState.JOINING) : node);

        assertThat(RingTokens.compute(joining)).isEqualTo(RingTokens.compute(after.toState()));
        assertThat(joining.getJoinProgress()).isZero();
        assertThat(after.toState().getJoinProgress()).isOne();
    }

    @Test
    void leaverKeepsItsTokensWhileItHoldsRanges() {
        PlannedRing before = PlannedRing.create(6, 3, 3);
        ClusterState leaving = createPlannedState(
                before, before.removeNode(6), node -> node.id() == 6 ? node.withState(NodeState.LEAVING) : node);

        assertThat(RingTokens.compute(leaving)).isEqualTo(RingTokens.compute(before.toState()));
    }

    @Test
    void oracleDetectsOutdatedTokens() {
        PlannedRing ring = PlannedRing.create(6, 3, 3);

        assertThat(countMisroutedRanges(ring.addNodes(3, 3), RingTokens.compute(ring.toState())))
                .isPositive();
    }

    @Test
    void runsOfRangesShareOneToken() {
        assertThat(RingTokens.compute(PlannedRing.create(300, 3, 3).toState()).values())
                .hasSize(300)
                .allMatch(tokens -> tokens.size() <= 2);
    }

    @Test
    void replacedNodeIsNotListedBesideItsReplacement() {
        PlannedRing ring = PlannedRing.create(3, 3, 3);
        Node replacement = new Node(4, new UUID(0, 4), ring.nodes().getFirst().descriptor(), NodeState.JOINING);
        List<Node> nodes =
                Stream.concat(ring.nodes().stream(), Stream.of(replacement)).toList();

        assertThat(RingTokens.compute(new PlannedRing(nodes, 3, ring.goals()).toState()))
                .containsOnlyKeys(2, 3);
    }

    @Test
    void leaversStayListedUntilJoinersHaveTheirRanges() {
        PlannedRing before = PlannedRing.create(3, 3, 3);
        PlannedRing after = before.addNodes(3, 3).removeNode(1).removeNode(2).removeNode(3);

        Map<Integer, List<Long>> tokens = RingTokens.compute(createPlannedState(
                before, after, node -> node.withState(node.id() > 3 ? NodeState.JOINING : NodeState.LEAVING)));

        assertThat(tokens).containsOnlyKeys(1, 2, 3, 4, 5, 6).containsAllEntriesOf(RingTokens.compute(after.toState()));
    }

    /** The state in which {@code after} is planned and no move has started. */
    private static ClusterState createPlannedState(
            PlannedRing before, PlannedRing after, UnaryOperator<Node> transition) {
        ClusterState state = before.toState();
        return new ClusterState(
                state.clusterId(),
                state.replicationFactor(),
                after.toState().nextNodeId(),
                Stream.concat(before.nodes().stream(), after.nodes().stream())
                        .distinct()
                        .map(transition)
                        .toList(),
                List.of(),
                state.topology(),
                new Plan(after.goals(), Move.countRemaining(state.topology().placements(), after.goals()), 0));
    }

    private static long countMisroutedRanges(PlannedRing ring, Map<Integer, List<Long>> tokens) {
        ClusterState state = ring.toState();
        TreeMap<Token, com.datastax.oss.driver.api.core.metadata.Node> owners = new TreeMap<>();
        tokens.forEach((nodeId, nodeTokens) -> {
            // The driver confuses lists of nodes whose hash codes collide, as those of small numbers do.
            var node = createFake(
                    com.datastax.oss.driver.api.core.metadata.Node.class,
                    Map.of(
                            "getDatacenter",
                            state.getNode(nodeId).descriptor().datacenter(),
                            "getRack",
                            state.getNode(nodeId).getZone(),
                            "hashCode",
                            HashCommon.mix(nodeId)));
            nodeTokens.forEach(token -> assertThat(owners.put(new Murmur3Token(token), node) == null)
                    .as("tokens are unique")
                    .isTrue());
        });
        List<String> datacenters = FailureDomains.listDatacenters(ring.nodes());
        Map<String, String> options =
                new HashMap<>(Map.of("class", "org.apache.cassandra.locator.NetworkTopologyStrategy"));
        datacenters.forEach(name -> options.put(name, Integer.toString(ring.replicationFactor() / datacenters.size())));
        var replicasByToken = new DefaultReplicationStrategyFactory(
                        createFake(InternalDriverContext.class, Map.of("getSessionName", "test")))
                .newInstance(options)
                .computeReplicasByToken(owners, List.copyOf(owners.keySet()));
        return IntStream.range(0, RANGE_COUNT)
                .filter(range -> LongStream.of(
                                RANGES.getFirstToken(range), RANGES.getLastToken(range) - MISROUTED_TOKEN_COUNT)
                        .anyMatch(token -> {
                            var replicas = replicasByToken.get(owners.ceilingKey(new Murmur3Token(token)));
                            return !NodeSet.of(replicas.stream()
                                            .mapToInt(node -> HashCommon.invMix(node.hashCode()))
                                            .toArray())
                                    .equals(ring.goals().get(range));
                        }))
                .count();
    }

    /** An instance of a driver interface whose methods return {@code results}, by name. */
    private static <T> T createFake(Class<T> type, Map<String, Object> results) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) ->
                        method.getName().equals("equals") ? proxy == arguments[0] : results.get(method.getName())));
    }
}
