package io.rondo.cql.write;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.command.Operand;
import io.rondo.cql.command.Operation;
import io.rondo.cql.command.Operation.Kind;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Orders the operations of one statement on a list. Its indexes and removals refer to the list before the statement, whereas the
 * replicas of every release apply each operation to the result of the previous one.
 */
final class ListOperations {
    private ListOperations() {}

    /**
     * Concatenates {@code assignments}, with the removals from lists before all additions. The steps of one assignment, such as
     * {@code l = l + x - y}, keep their order.
     */
    static List<ColumnUpdate> orderRemovals(List<List<ColumnUpdate>> assignments) {
        List<ColumnUpdate> ordered = new ArrayList<>();
        List<ColumnUpdate> others = new ArrayList<>();
        for (List<ColumnUpdate> steps : assignments) {
            List<ColumnUpdate> removals = steps.stream()
                    .takeWhile(step ->
                            step.kind() == Kind.SUBTRACT && step.target().type() instanceof ListType)
                    .toList();
            ordered.addAll(removals);
            others.addAll(steps.subList(removals.size(), steps.size()));
        }
        ordered.addAll(others);
        return ordered;
    }

    /** Puts the operations on list indexes first, from the greatest index down. Of those on one index, only the last remains. */
    static List<Operation> orderIndexes(List<Operation> operations) {
        if (operations.size() < 2 || !hasIndexOperation(operations)) {
            return operations;
        }
        Map<Integer, NavigableMap<Long, Operation>> indexedByColumnId = new TreeMap<>();
        for (Operation operation : operations) {
            if (isIndexOperation(operation)) {
                indexedByColumnId
                        .computeIfAbsent(operation.columnId(), _ -> new TreeMap<>(Comparator.reverseOrder()))
                        .put(Values.toLong(requireNonNull(operation.key())), operation);
            }
        }
        List<Operation> ordered = new ArrayList<>(operations.size());
        Map<Integer, AssignedValues> assignedByColumnId = new HashMap<>();
        for (NavigableMap<Long, Operation> indexed : indexedByColumnId.values()) {
            for (Operation operation : indexed.values()) {
                ordered.add(operation);
                if (!operation.operand().equals(Operand.NULL)) {
                    assignedByColumnId
                            .computeIfAbsent(operation.columnId(), _ -> new AssignedValues((ListType) operation.type()))
                            .addValue(operation.operand());
                }
            }
        }
        for (Operation operation : operations) {
            AssignedValues assigned = assignedByColumnId.get(operation.columnId());
            if (operation.kind() == Kind.SUBTRACT && assigned != null && assigned.mayIntersect(operation.operand())) {
                ordered.add(new Operation(
                        Kind.SUBTRACT_UNASSIGNED, operation.columnId(), operation.type(), null, operation.operand()));
            } else if (!isIndexOperation(operation)) {
                ordered.add(operation);
            }
        }
        return ordered;
    }

    private static boolean hasIndexOperation(List<Operation> operations) {
        for (int index = 0; index < operations.size(); index++) {
            if (isIndexOperation(operations.get(index))) {
                return true;
            }
        }
        return false;
    }

    private static boolean isIndexOperation(Operation operation) {
        return operation.kind() == Kind.SET_ELEMENT && operation.type() instanceof ListType;
    }

    /** The values that a statement assigns to indexes of one list. */
    private static final class AssignedValues {
        private final ListType type;
        private final Set<byte[]> constants;
        private boolean hasReference;

        AssignedValues(ListType type) {
            this.type = type;
            constants = new TreeSet<>(Comparator.comparing(
                    value -> NanValues.canonicalizeNan(type.element(), value), type.element()::compare));
        }

        void addValue(Operand value) {
            if (value.constant() == null) {
                hasReference = true;
            } else {
                constants.add(value.constant().toArray());
            }
        }

        /** Whether {@code list} can contain an assigned value. */
        boolean mayIntersect(Operand list) {
            return list.constant() == null
                    ? list.reference() != null
                    : hasReference
                            || type.unpack(list.constant().toArray()).stream().anyMatch(constants::contains);
        }
    }
}
