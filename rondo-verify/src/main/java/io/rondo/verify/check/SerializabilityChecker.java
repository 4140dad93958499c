package io.rondo.verify.check;

import io.rondo.verify.check.VersionOrder.Version;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Decides strict serializability exactly, in O(n log n). Every write names the version that it replaces, so the
 * dependency graph is known, and the history is valid if and only if that graph has no cycle.
 *
 * <p>Real-time order would need a quadratic number of edges. Instead there is one extra vertex for each answer, meaning
 * "every operation up to this one has ended".
 */
final class SerializabilityChecker {
    private SerializabilityChecker() {}

    static void checkTransactions(List<Operation> allOperations, Findings findings) {
        VersionOrder order = new VersionOrder(allOperations, findings);
        List<Operation> operations = order.getExecuted().stream()
                .sorted(Comparator.comparingLong(Operation::endMicros))
                .toList();
        int count = operations.size();
        Graph graph = new Graph(2 * count);
        IdentityHashMap<Operation, Integer> vertices = new IdentityHashMap<>();
        NavigableMap<Long, Integer> timeVertices = new TreeMap<>();
        for (int vertex = 0; vertex < count; vertex++) {
            vertices.put(operations.get(vertex), vertex);
            timeVertices.put(operations.get(vertex).endMicros(), count + vertex);
            graph.addEdge(vertex, count + vertex);
            if (vertex > 0) {
                graph.addEdge(count + vertex - 1, count + vertex);
            }
        }
        for (int vertex = 0; vertex < count; vertex++) {
            Operation operation = operations.get(vertex);
            Map.Entry<Long, Integer> ended = timeVertices.lowerEntry(operation.startMicros());
            if (ended != null) {
                graph.addEdge(ended.getValue(), vertex);
            }
            for (Version version : VersionOrder.listReads(operation)) {
                Integer writer = vertices.get(order.findWriter(version));
                if (writer != null) {
                    graph.addEdge(writer, vertex);
                }
                Integer successor = vertices.get(order.findSuccessor(version));
                if (successor != null && successor != vertex) {
                    graph.addEdge(vertex, successor);
                }
            }
        }
        findings.countChecked(Promise.SERIALIZABILITY, count);
        List<Long> cycle = graph.findCycle().stream()
                .filter(vertex -> vertex < count)
                .map(vertex -> operations.get(vertex).getId())
                .toList();
        if (!cycle.isEmpty()) {
            findings.addViolation(
                    Promise.SERIALIZABILITY,
                    "in a cycle of " + cycle.size() + " operations, each must precede the next",
                    cycle);
        }
    }
}
