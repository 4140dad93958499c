package io.rondo.feed;

import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Slice;
import io.rondo.cql.schema.Column;
import io.rondo.cql.type.OrderedEncoding;
import io.rondo.protocol.bytes.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One end of a deleted range of rows.
 *
 * @param prefix the values of the first clustering columns; none if the range is unbounded at this end
 */
public record ClusteringBound(ColumnValues prefix, boolean isInclusive) {
    /**
     * A key suffix is either the encoding of a prefix, or the result of {@link Slice#getPrefixEnd} for one. The latter drops trailing
     * bytes of 0xFF, so they are restored until the values encode to the suffix again.
     */
    static ClusteringBound decode(List<Column> clusteringKey, byte[] suffix, boolean isStart) {
        ColumnValues prefix = findPrefix(clusteringKey, suffix, encoded -> Arrays.equals(encoded, suffix));
        if (prefix != null) {
            return new ClusteringBound(prefix, isStart);
        }
        for (int paddingLength = Long.BYTES; prefix == null; paddingLength *= 2) {
            if (!(paddingLength <= 4 * Limits.MAX_KEY_BYTES)) {
                throw new IllegalStateException("a range deletion has a bound that is no clustering prefix");
            }
            byte[] padded = Arrays.copyOf(suffix, suffix.length + paddingLength);
            padded[suffix.length - 1]--;
            Arrays.fill(padded, suffix.length, padded.length, (byte) 0xFF);
            prefix = findPrefix(clusteringKey, padded, encoded -> Arrays.equals(Slice.getPrefixEnd(encoded), suffix));
        }
        return new ClusteringBound(prefix, !isStart);
    }

    private static @Nullable ColumnValues findPrefix(
            List<Column> clusteringKey, byte[] source, Predicate<byte[]> isMatch) {
        byte[] encoded = Slice.ALL_ROWS.start();
        ByteReader reader = new ByteReader(source, encoded.length);
        List<byte @Nullable []> values = new ArrayList<>();
        while (!isMatch.test(encoded)) {
            if (values.size() == clusteringKey.size()) {
                return null;
            }
            Column column = clusteringKey.get(values.size());
            try {
                byte[] value = OrderedEncoding.read(column.type(), column.isDescending(), reader);
                encoded = Slice.append(encoded, column, value);
                values.add(value);
            } catch (RuntimeException _) {
                return null; // The source is no encoding of this column's type.
            }
        }
        return new ColumnValues(clusteringKey.subList(0, values.size()), values, Map.of());
    }
}
