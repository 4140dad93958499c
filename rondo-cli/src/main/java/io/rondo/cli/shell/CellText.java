package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.cql.ColumnDefinitions;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.protocol.internal.util.Bytes;
import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.ConstantParser;
import io.rondo.cql.type.NativeType;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The text form of a column's values: scalars without quotes, and collections, tuples and user types as CQL literals. */
final class CellText {
    private static final Pattern INTEGER = Pattern.compile("[-+]?\\d+");
    private static final int EPOCH_MILLIS_DIGITS = 13;

    private final DataType type;
    private final boolean isPrimaryKey;
    private final @Nullable NativeType scalarType;

    CellText(DataType type) {
        this(type, false);
    }

    CellText(DataType type, boolean isPrimaryKey) {
        this.isPrimaryKey = isPrimaryKey;
        this.type = type;
        scalarType = LiteralEncoder.findScalarType(type);
    }

    static List<CellText> forColumns(ColumnDefinitions columns) {
        return IntStream.range(0, columns.size())
                .mapToObj(index -> new CellText(columns.get(index).getType()))
                .toList();
    }

    boolean isText() {
        return scalarType != null && scalarType.isString();
    }

    @Nullable
    String format(Row row, int index) {
        ByteBuffer value = row.getBytesUnsafe(index);
        if (value == null) {
            return null;
        }
        return scalarType == null
                ? LiteralFormatter.format(Bytes.getArray(value), type)
                : ScalarText.format(scalarType, Bytes.getArray(value));
    }

    /** The serialized value; null for null. Throws {@link CqlException}. */
    @Nullable
    ByteBuffer parse(@Nullable String text) {
        if (text == null || (text.isBlank() && !isText())) {
            return null;
        }
        if (scalarType == null) {
            byte[] value = LiteralEncoder.encode(ConstantParser.parse(text), type, isPrimaryKey);
            return value == null ? null : ByteBuffer.wrap(value);
        }
        return ByteBuffer.wrap(
                ScalarText.parse(scalarType, isText() ? text : toLiteralText(scalarType, text.strip()), isPrimaryKey));
    }

    private static String toLiteralText(NativeType type, String text) {
        if (type == NativeType.BLOB) {
            return text.replaceFirst("^0[xX]", "");
        }
        // CQL would read a spreadsheet's day number, 20240131 or epoch seconds as some other time.
        boolean isTemporal = type == NativeType.DATE
                || type == NativeType.TIME
                || (type == NativeType.TIMESTAMP && text.length() != EPOCH_MILLIS_DIGITS);
        if (isTemporal && INTEGER.matcher(text).matches()) {
            throw CqlException.invalid("the number " + text + " is ambiguous as a " + type + "; write it in ISO 8601");
        }
        return text;
    }
}
