package io.rondo.cql.where;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.command.Comparison;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.schema.Column;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.type.OrderedEncoding;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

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
        if (!namesRows() && !slices.isEmpty()) {
            slices = bindBounds(slices, bindings);
        }
        if (slices.size() > 1) {
            // Several NaN operands of IN can name one key.
            SortedSet<Slice> distinctSlices = new TreeSet<>(Slice.ORDER);
            distinctSlices.addAll(slices);
            return new ArrayList<>(distinctSlices);
        }
        return slices;
    }

    /** Returns the function from the key of a row in {@link #bindSlices} to its value of {@link Cell#EXACT_CLUSTERING}. */
    public UnaryOperator<byte[]> bindExactValues(Bindings bindings) {
        List<NavigableMap<byte[], byte[]>> operandsByEncoding = new ArrayList<>(enumerations.size());
        for (Restriction restriction : enumerations) {
            NavigableMap<byte[], byte[]> operands = new TreeMap<>(Keys.ORDER);
            restriction
                    .evaluate(bindings)
                    .forEach(operand -> operands.put(append(new byte[0], restriction, operand), operand));
            operandsByEncoding.add(operands);
        }
        return key -> {
            ByteReader reader = new ByteReader(key, Partition.getPrefixLength(key) + Slice.ALL_ROWS.start().length);
            ByteWriter writer = Writers.create(32).writeVarint(columnCount);
            for (int index = 0; index < enumerations.size(); index++) {
                Restriction restriction = enumerations.get(index);
                int offset = reader.getOffset();
                List<byte[]> decoded = restriction.columns().stream()
                        .map(column -> OrderedEncoding.read(column.type(), column.isDescending(), reader))
                        .toList();
                // An operand such as now() has another value at each evaluation.
                byte[] operand = operandsByEncoding.get(index).get(Arrays.copyOfRange(key, offset, reader.getOffset()));
                (operand == null ? decoded : restriction.split(operand)).forEach(writer::writeBytes);
            }
            return writer.toArray();
        };
    }

    private static List<Slice> extendPrefixes(List<Slice> prefixes, Restriction restriction, Bindings bindings) {
        List<byte[]> operands = restriction.evaluate(bindings);
        Limits.check(
                "number of rows that IN selects", (long) prefixes.size() * operands.size(), Limits.MAX_REQUEST_ROWS);
        List<Slice> extended = new ArrayList<>(prefixes.size() * operands.size());
        KeyBytes keyBytes = new KeyBytes();
        for (int prefixIndex = 0; prefixIndex < prefixes.size(); prefixIndex++) {
            for (int index = 0; index < operands.size(); index++) {
                byte[] prefix = append(prefixes.get(prefixIndex).start(), restriction, operands.get(index));
                keyBytes.addBounds(prefix, null);
                extended.add(new Slice(prefix, null));
            }
        }
        return extended;
    }

    private static byte[] append(byte[] prefix, Restriction restriction, byte[] operand) {
        List<byte[]> values = restriction.split(operand);
        ByteWriter writer = Writers.takeScratch().writeRaw(prefix);
        for (int index = 0; index < values.size(); index++) {
            Slice.writeClusteringValue(restriction.columns().get(index), values.get(index), writer);
        }
        return Writers.releaseToArray(writer);
    }

    private List<Slice> bindBounds(List<Slice> prefixes, Bindings bindings) {
        List<List<byte[]>> operands = new ArrayList<>(bounds.size());
        for (Restriction bound : bounds) {
            operands.add(bound.split(bound.evaluateSingle(bindings)));
        }
        List<Slice> slices = new ArrayList<>(prefixes.size());
        KeyBytes keyBytes = new KeyBytes();
        for (int index = 0; index < prefixes.size(); index++) {
            for (Slice slice : applyBounds(prefixes.get(index).start(), operands)) {
                keyBytes.addBounds(slice.start(), slice.end());
                slices.add(slice);
            }
        }
        return slices;
    }

    private List<Slice> applyBounds(byte[] prefix, List<List<byte[]>> operands) {
        List<Slice> slices = List.of(Slice.ofPrefix(prefix));
        for (int index = 0; index < bounds.size(); index++) {
            List<Slice> intersections = new ArrayList<>(1);
            for (Slice allowed : expandBound(prefix, bounds.get(index), operands.get(index))) {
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
        KeyBytes keyBytes = new KeyBytes();
        for (int index = 0; index < values.size(); index++) {
            Column column = bound.columns().get(index);
            Slice equal = Slice.ofPrefix(Slice.append(outer.start(), column, values.get(index)));
            boolean includesEqual = index == values.size() - 1 && Comparison.isInclusive(bound.operator());
            slices.add(outer.cutAt(
                    equal, Comparison.isLowerBound(bound.operator()) != column.isDescending(), includesEqual));
            keyBytes.addBounds(equal.start(), null);
            outer = equal;
        }
        return slices;
    }
}
