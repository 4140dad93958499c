package io.rondo.cql.where;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.command.Comparison;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.schema.Column;
import io.rondo.cql.term.Bindings;
import io.rondo.protocol.bytes.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The restrictions that select slices of a partition.
 *
 * @param enumerations {@code =} and {@code IN} on a prefix of the clustering key, in key order
 * @param bounds inequalities that start at the column after that prefix
 */
public record ClusteringRestrictions(
        List<Restriction> enumerations, List<Restriction> bounds, int prefixLength, int columnCount) {
    /** The empty clustering prefix, which is the only row if the table has no clustering columns. */
    private static final List<Slice> EMPTY_PREFIX = List.of(new Slice(Slice.ALL_ROWS.start(), null));

    /** Takes from {@code restrictions} those that select slices. */
    static ClusteringRestrictions extract(List<Column> clusteringKey, List<Restriction> restrictions) {
        List<Restriction> enumerations = new ArrayList<>();
        List<Restriction> bounds = new ArrayList<>();
        int prefixLength = 0;
        for (Column column : clusteringKey) {
            if (column.position() > prefixLength) {
                break;
            }
            for (Restriction restriction : restrictions) {
                if (restriction.getFirstColumn().equals(column) && restriction.isEnumeration()) {
                    enumerations.add(restriction);
                    prefixLength += restriction.columns().size();
                } else if (restriction.getFirstColumn().equals(column)
                        && Comparison.isOrdering(restriction.operator())) {
                    bounds.add(restriction);
                }
            }
        }
        restrictions.removeAll(enumerations);
        restrictions.removeAll(bounds);
        return new ClusteringRestrictions(enumerations, bounds, prefixLength, clusteringKey.size());
    }

    public boolean isEmpty() {
        return enumerations.isEmpty() && bounds.isEmpty();
    }

    /** Whether every slice is a single row. */
    public boolean namesRows() {
        return prefixLength == columnCount;
    }

    /** The selected slices: disjoint, not empty, and in key order. */
    public List<Slice> bindSlices(Bindings bindings) {
        List<Slice> slices = EMPTY_PREFIX;
        for (int index = 0; index < enumerations.size(); index++) {
            slices = extendPrefixes(slices, enumerations.get(index), bindings);
        }
        if (!namesRows()) {
            List<Slice> prefixes = slices;
            slices = new ArrayList<>(prefixes.size());
            for (int index = 0; index < prefixes.size(); index++) {
                slices.addAll(bindBounds(prefixes.get(index).start(), bindings));
            }
        }
        if (slices.size() > 1) {
            slices.sort(Slice.ORDER);
        }
        return slices;
    }

    /** The value of {@link Cell#EXACT_CLUSTERING} for the row {@code key}, which is in one of {@link #bindSlices}. */
    public byte[] bindExactValues(Bindings bindings, byte[] key, List<Column> clusteringKey) {
        List<byte[]> values = new ArrayList<>();
        Slice.readClustering(clusteringKey, new ByteReader(key, Partition.getPrefixLength(key)), values);
        for (Restriction restriction : enumerations) {
            for (byte[] operand : restriction.evaluate(bindings)) {
                List<byte[]> parts = restriction.split(operand);
                for (int index = 0; index < parts.size(); index++) {
                    Column column = restriction.columns().get(index);
                    if (column.type().compare(values.get(column.position()), parts.get(index)) == 0) {
                        values.set(column.position(), parts.get(index));
                    }
                }
            }
        }
        return Writers.create(32)
                .writeList(values, (writer, value) -> writer.writeBytes(value))
                .toArray();
    }

    private static List<Slice> extendPrefixes(List<Slice> prefixes, Restriction restriction, Bindings bindings) {
        List<byte[]> operands = restriction.evaluate(bindings);
        Limits.check(
                "number of rows that IN selects", (long) prefixes.size() * operands.size(), Limits.MAX_REQUEST_ROWS);
        List<Slice> extended = new ArrayList<>(prefixes.size() * operands.size());
        for (int prefixIndex = 0; prefixIndex < prefixes.size(); prefixIndex++) {
            for (int index = 0; index < operands.size(); index++) {
                extended.add(
                        new Slice(append(prefixes.get(prefixIndex).start(), restriction, operands.get(index)), null));
            }
        }
        return extended;
    }

    private static byte[] append(byte[] prefix, Restriction restriction, byte[] operand) {
        byte[] extended = prefix;
        List<byte[]> values = restriction.split(operand);
        for (int index = 0; index < values.size(); index++) {
            extended = Slice.append(extended, restriction.columns().get(index), values.get(index));
        }
        return extended;
    }

    private List<Slice> bindBounds(byte[] prefix, Bindings bindings) {
        List<Slice> slices = List.of(Slice.ofPrefix(prefix));
        for (Restriction bound : bounds) {
            List<Slice> intersections = new ArrayList<>(1);
            for (Slice allowed : expandBound(prefix, bound, bound.split(bound.evaluateSingle(bindings)))) {
                for (Slice slice : slices) {
                    Slice intersection = slice.intersect(allowed);
                    if (intersection != null) {
                        intersections.add(intersection);
                    }
                }
            }
            slices = intersections;
        }
        return slices;
    }

    /**
     * Expands {@code (a, b) > (x, y)} to the slices {@code a > x} and {@code a = x AND b > y}, which are not adjacent
     * if the columns differ in order. Some may be empty.
     */
    private static List<Slice> expandBound(byte[] prefix, Restriction bound, List<byte[]> values) {
        List<Slice> slices = new ArrayList<>(values.size());
        Slice outer = Slice.ofPrefix(prefix);
        for (int index = 0; index < values.size(); index++) {
            Column column = bound.columns().get(index);
            Slice equal = Slice.ofPrefix(Slice.append(outer.start(), column, values.get(index)));
            boolean includesEqual = index == values.size() - 1 && Comparison.isInclusive(bound.operator());
            if (Comparison.isLowerBound(bound.operator()) != column.isDescending()) {
                slices.add(new Slice(includesEqual ? equal.start() : requireNonNull(equal.end()), outer.end()));
            } else {
                slices.add(new Slice(outer.start(), includesEqual ? equal.end() : equal.start()));
            }
            outer = equal;
        }
        return slices;
    }
}
