package io.rondo.cql.row;

import io.rondo.cql.bytes.Writers;
import io.rondo.cql.schema.Column;
import io.rondo.cql.type.NanValues;
import io.rondo.cql.type.OrderedEncoding;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rows of a partition, as key suffixes. The suffix of the static row is 0; that of another row is 1 followed by the
 * {@link OrderedEncoding} of its clustering values.
 *
 * @param end the exclusive upper bound, or null for the row {@code start} alone
 */
public record Slice(byte[] start, byte @Nullable [] end) {
    public static final Slice STATIC_ROW = new Slice(new byte[] {0}, null);
    public static final Slice ALL_ROWS = ofPrefix(new byte[] {1});
    public static final Slice WHOLE_PARTITION = new Slice(STATIC_ROW.start, ALL_ROWS.end);
    public static final Comparator<Slice> ORDER = Comparator.comparing(Slice::start, Keys.ORDER);

    public static Slice ofPrefix(byte[] prefix) {
        return new Slice(prefix, getPrefixEnd(prefix));
    }

    /** The lowest byte string above all that start with {@code prefix}, which has a byte below 0xFF. */
    public static byte[] getPrefixEnd(byte[] prefix) {
        int length = prefix.length;
        while (prefix[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] end = Arrays.copyOf(prefix, length);
        end[length - 1]++;
        return end;
    }

    /** Extends {@code prefix} by the value of the next clustering column. */
    public static byte[] append(byte[] prefix, Column column, byte[] value) {
        ByteWriter writer = Writers.takeScratch().writeRaw(prefix);
        writeClusteringValue(column, value, writer);
        return Writers.releaseToArray(writer);
    }

    public static void writeClusteringValue(Column column, byte[] value, ByteWriter writer) {
        Limits.check("length of a clustering value", value.length, Limits.MAX_KEY_BYTES);
        if (!column.hasCanonicalNan()) {
            NanValues.checkSortKey(column.type(), value);
        }
        OrderedEncoding.write(
                column.type(),
                column.hasCanonicalNan() ? NanValues.canonicalizeNan(column.type(), value) : value,
                column.isDescending(),
                writer);
    }

    public static boolean isStaticRow(byte[] key, int suffixOffset) {
        return key[suffixOffset] == STATIC_ROW.start[0];
    }

    /** Adds to {@code values} the clustering values of the key suffix at which {@code reader} stands. */
    public static void readClustering(List<Column> clusteringKey, ByteReader reader, List<byte[]> values) {
        reader.skip(ALL_ROWS.start.length);
        for (int index = 0; index < clusteringKey.size(); index++) {
            Column column = clusteringKey.get(index);
            values.add(OrderedEncoding.read(column.type(), column.isDescending(), reader));
        }
    }

    public boolean contains(byte[] suffix) {
        return Keys.ORDER.compare(start, suffix) <= 0 && Keys.ORDER.compare(suffix, getExclusiveEnd()) < 0;
    }

    /** This slice with its start or its end moved to {@code boundary}. The result may be empty. */
    public Slice cutAt(Slice boundary, boolean movesStart, boolean includesBoundary) {
        return movesStart
                ? new Slice(includesBoundary ? boundary.start : boundary.getExclusiveEnd(), end)
                : new Slice(start, includesBoundary ? boundary.end : boundary.start);
    }

    /** The rows in both slices, or null if there are none. */
    public @Nullable Slice intersect(Slice other) {
        if (end == null) {
            return other.contains(start) ? this : null;
        }
        byte[] otherEnd = other.getExclusiveEnd();
        byte[] lower = Keys.ORDER.compare(start, other.start) >= 0 ? start : other.start;
        byte[] upper = Keys.ORDER.compare(end, otherEnd) <= 0 ? end : otherEnd;
        return Keys.ORDER.compare(lower, upper) < 0 ? new Slice(lower, upper) : null;
    }

    private byte[] getExclusiveEnd() {
        return end == null ? Keys.getSuccessor(start) : end;
    }
}
