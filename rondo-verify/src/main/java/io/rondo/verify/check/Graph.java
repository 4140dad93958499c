package io.rondo.verify.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;

/** A directed graph on the vertices from 0 to {@code vertexCount - 1}. */
final class Graph {
    private final List<List<Integer>> successors;

    Graph(int vertexCount) {
        successors = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(vertexCount)
                .toList();
    }

    void addEdge(int source, int target) {
        successors.get(source).add(target);
    }

    /** The vertices of one cycle in order, or an empty list. Iterative, because paths are as long as the history. */
    List<Integer> findCycle() {
        int[] nextEdges = new int[successors.size()];
        BitSet finished = new BitSet();
        boolean[] onPath = new boolean[successors.size()];
        List<Integer> path = new ArrayList<>();
        for (int root = 0; root < successors.size(); root = finished.nextClearBit(root)) {
            path.add(root);
            while (!path.isEmpty()) {
                int vertex = path.getLast();
                onPath[vertex] = true;
                if (nextEdges[vertex] == successors.get(vertex).size()) {
                    onPath[vertex] = false;
                    finished.set(vertex);
                    path.removeLast();
                    continue;
                }
                int successor = successors.get(vertex).get(nextEdges[vertex]++);
                if (onPath[successor]) {
                    return path.subList(path.indexOf(successor), path.size());
                }
                if (!finished.get(successor)) {
                    path.add(successor);
                }
            }
        }
        return List.of();
    }
}
