package io.rondo.simulator.check;

import io.rondo.simulator.workload.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The constraints on a serial order of operations. Such an order exists exactly if the graph has no cycle. */
final class PrecedenceGraph {
    /** An operation, the part of a scan that reads one token, or an instant of real time. */
    static final class Vertex {
        private final @Nullable Operation operation;
        private final List<Vertex> predecessors = new ArrayList<>();
        private final List<Vertex> successors = new ArrayList<>();
        private int unsortedPredecessorCount;

        private Vertex(@Nullable Operation operation) {
            this.operation = operation;
        }

        void addSuccessor(Vertex successor) {
            successors.add(successor);
            successor.predecessors.add(this);
            successor.unsortedPredecessorCount++;
        }
    }

    private final List<Vertex> vertices = new ArrayList<>();
    private final List<Vertex> instants = new ArrayList<>();

    /** Adds a vertex that lies between the request of {@code operation} and its answer, if that was a success. */
    Vertex addOperation(Operation operation) {
        Vertex vertex = new Vertex(operation);
        vertices.add(vertex);
        getInstant(operation.getStartTime()).addSuccessor(vertex);
        if (operation.isSuccessful()) {
            vertex.addSuccessor(getInstant(operation.getEndTime()));
        }
        return vertex;
    }

    /** The operations on a cycle, each of which must precede the next, or an empty list. Consumes the graph. */
    List<Operation> findCycle() {
        Deque<Vertex> sortable = new ArrayDeque<>();
        vertices.stream().filter(vertex -> vertex.unsortedPredecessorCount == 0).forEach(sortable::add);
        while (!sortable.isEmpty()) {
            for (Vertex successor : sortable.remove().successors) {
                if (--successor.unsortedPredecessorCount == 0) {
                    sortable.add(successor);
                }
            }
        }
        // Each unsorted vertex has an unsorted predecessor, so a walk backwards must repeat a vertex.
        List<Vertex> path = new ArrayList<>();
        Optional<Vertex> next = findUnsorted(vertices);
        while (next.isPresent() && !path.contains(next.get())) {
            path.add(next.get());
            next = findUnsorted(next.get().predecessors);
        }
        return next.stream()
                .flatMap(start -> path.subList(path.indexOf(start), path.size()).reversed().stream())
                .flatMap(vertex -> Stream.ofNullable(vertex.operation))
                .toList();
    }

    private static Optional<Vertex> findUnsorted(List<Vertex> candidates) {
        return candidates.stream()
                .filter(vertex -> vertex.unsortedPredecessorCount > 0)
                .findFirst();
    }

    private Vertex getInstant(long time) {
        while (instants.size() <= time) {
            Vertex instant = new Vertex(null);
            if (!instants.isEmpty()) {
                instants.getLast().addSuccessor(instant);
            }
            instants.add(instant);
            vertices.add(instant);
        }
        return instants.get((int) time);
    }
}
