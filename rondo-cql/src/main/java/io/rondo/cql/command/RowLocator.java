package io.rondo.cql.command;

import static java.util.Objects.requireNonNull;

import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The restrictions on the clustering key that a command evaluates itself, because they depend on stored rows.
 *
 * @param restrictions equalities on a prefix of the clustering key, followed by the bounds on the next column
 */
public record RowLocator(Kind kind, List<KeyRestriction> restrictions) {
    /** Encoded by ordinal. */
    public enum Kind {
        ROW,
        /** As {@link #ROW}, in a table that stores {@link Cell#EXACT_CLUSTERING}. */
        ROW_WITH_EXACT_CLUSTERING,
        /** A deletion affects the whole slice, and a read takes its first live row. */
        SLICE,
        REVERSED_SLICE
    }

    public record KeyRestriction(Column column, Operator operator, Operand value) {}

    private static final Kind[] KINDS = Kind.values();

    /** Lets a few commands of one batch each remove the first row of a slice without a further read. */
    private static final int PREFETCHED_ROW_COUNT = 4;

    private static final int PREFETCHED_BYTES = 4096;

    /** The values of {@link #restrictions}, or null if one of them is null. */
    @Nullable
    List<byte[]> evaluateValues(InitialRows rows) {
        List<byte[]> values = new ArrayList<>(restrictions.size());
        for (KeyRestriction restriction : restrictions) {
            ByteView value = restriction.value().getValue(rows);
            if (value == null) {
                return null;
            }
            Limits.check("length of a clustering value", value.getLength(), Limits.MAX_KEY_BYTES);
            rows.addComputedBytes(value.getLength());
            rows.getSteps().addKey(value.getLength());
            values.add(value.toArray());
        }
        return values;
    }

    /** The rows of the partition with {@code partitionPrefix} that the first restrictions select with {@code values}; null for none. */
    @Nullable
    Span findSpan(byte[] partitionPrefix, List<byte[]> values) {
        Partition partition = Partition.ofKey(partitionPrefix);
        byte[] prefix = Slice.ALL_ROWS.start();
        Slice slice = Slice.ALL_ROWS;
        for (int index = 0; index < values.size() && slice != null; index++) {
            KeyRestriction restriction = restrictions.get(index);
            Operator operator = restriction.operator();
            Slice equal = Slice.ofPrefix(Slice.append(prefix, restriction.column(), values.get(index)));
            if (operator == Operator.EQUAL) {
                prefix = equal.start();
                slice = equal;
            } else {
                slice = slice.intersect(slice.cutAt(
                        equal,
                        Comparison.isLowerBound(operator)
                                != restriction.column().isDescending(),
                        Comparison.isInclusive(operator)));
            }
        }
        boolean isRow = !isSlice() && values.size() == restrictions.size();
        return slice == null ? null : partition.getSpan(isRow ? new Slice(prefix, null) : slice);
    }

    public boolean isSlice() {
        return kind == Kind.SLICE || kind == Kind.REVERSED_SLICE;
    }

    /**
     * The declared read: it contains every row that this locator can select, and starts with those that most often make a further read
     * unnecessary. For a single row that is the greatest one, which proves that the next entry of a sequence is absent.
     */
    @Nullable
    Span findPrefetchedSpan(byte[] partitionPrefix) {
        List<byte[]> knownValues = restrictions.stream()
                .takeWhile(restriction -> restriction.value().constant() != null)
                .map(restriction ->
                        requireNonNull(restriction.value().constant()).toArray())
                .toList();
        Span span = findSpan(partitionPrefix, knownValues);
        if (span == null || span.end() == null) {
            return span;
        }
        boolean isReversed = isSlice()
                ? kind == Kind.REVERSED_SLICE
                : !restrictions.get(knownValues.size()).column().isDescending();
        return new Span(span.start(), span.end(), isReversed, isSlice() ? PREFETCHED_ROW_COUNT : 1, PREFETCHED_BYTES);
    }

    public void write(ByteWriter writer) {
        writer.writeByte(kind.ordinal()).writeList(restrictions, (output, restriction) -> {
            KeyReference.writeColumn(output, restriction.column());
            restriction.value().write(output.writeByte(ValueTest.OPERATORS.indexOf(restriction.operator())));
        });
    }

    static RowLocator read(ByteReader reader) {
        return new RowLocator(
                KINDS[reader.readByte()],
                reader.readList(input -> new KeyRestriction(
                        KeyReference.readColumn(input),
                        ValueTest.OPERATORS.get(input.readByte()),
                        Operand.read(input))));
    }
}
