import io.rondo.membership.ring.RingPlanner;
import io.rondo.membership.state.Address;
import io.rondo.membership.state.Node;
import io.rondo.membership.state.NodeDescriptor;
import io.rondo.membership.state.NodeState;
import io.rondo.protocol.ring.NodeSet;

/**
 * Usage: java -cp 'LIB/*' RingGrowth.java ZONES NODES...
 *
 * <p>Plans a ring of 4,096 ranges for each node count in turn, and prints the busiest event loop of any node, the peers and the runs.
 */
void main(String[] arguments) {
    int zoneCount = Integer.parseInt(arguments[0]);
    List<NodeSet> goals = Collections.nCopies(4097, NodeSet.of());
    for (String nodeCount : List.of(arguments).subList(1, arguments.length)) {
        List<Node> nodes = IntStream.rangeClosed(1, Integer.parseInt(nodeCount))
                .mapToObj(id -> new Node(id, new UUID(0, id),
                        new NodeDescriptor(new Address("host" + id, 7000), 9042, 9180, "z" + id % zoneCount), NodeState.ACTIVE))
                .toList();
        long startNanos = System.nanoTime();
        goals = RingPlanner.computeGoals(nodes, 3, goals);
        IO.println("nodes=%s planMillis=%d %s"
                .formatted(nodeCount, (System.nanoTime() - startNanos) / 1_000_000, describeRing(goals.subList(0, 4096))));
    }
}

String describeRing(List<NodeSet> goals) {
    Map<Integer, List<Integer>> rangesByNode = new HashMap<>();
    Map<Integer, NodeSet> peersByNode = new HashMap<>();
    int runCount = 0;
    for (int range = 0; range < goals.size(); range++) {
        for (int nodeId : goals.get(range).stream().toArray()) {
            rangesByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(range);
            peersByNode.merge(nodeId, goals.get(range), NodeSet::union);
            runCount += range > 0 && goals.get(range - 1).contains(nodeId) ? 0 : 1;
        }
    }
    IntSummaryStatistics peers = peersByNode.values().stream().mapToInt(set -> set.size() - 1).summaryStatistics();
    StringBuilder text = new StringBuilder("runs=%d peers=%.1f/%d".formatted(runCount, peers.getAverage(), peers.getMax()));
    int maxRangeCount = rangesByNode.values().stream().mapToInt(List::size).max().orElseThrow();
    for (int loopCount : new int[] {4, 7, 8, 12, 16, 32}) {
        LongSummaryStatistics busiest = rangesByNode.values().stream()
                .map(ranges -> ranges.stream().collect(Collectors.groupingBy(range -> range % loopCount, Collectors.counting())))
                .mapToLong(counts -> Collections.max(counts.values()))
                .summaryStatistics();
        text.append(" %d:%.1f/%d(%d)".formatted(loopCount, busiest.getAverage(), busiest.getMax(), Math.ceilDiv(maxRangeCount, loopCount)));
    }
    return text.toString();
}
