package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.type.DataType;
import com.datastax.oss.protocol.internal.util.Bytes;
import io.rondo.cql.CqlException;
import io.rondo.cql.syntax.ConstantParser;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.ValueText;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;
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

    boolean isText() {
        return scalarType != null && scalarType.isString();
    }

    @Nullable
    String format(Row row, int index) {
        return format(row.getBytesUnsafe(index));
    }

    private @Nullable String format(@Nullable ByteBuffer value) {
        if (value == null) {
            return null;
        }
        return scalarType == null
                ? LiteralFormatter.format(Bytes.getArray(value), type)
                : ScalarText.format(scalarType, Bytes.getArray(value));
    }

    /**
     * The token depends on the serialized bytes of a partition key. So if the text of a key denotes other bytes, as for
     * an unset or absent field, returns {@code value} in hexadecimal.
     */
    @Nullable
    String formatForExport(@Nullable ByteBuffer value) {
        String text = format(value);
        if (value == null || text == null || !hasHexadecimalForm() || isTextOf(text, value)) {
            return text;
        }
        return ValueText.format(NativeType.BLOB, Bytes.getArray(value));
    }

    private boolean isTextOf(String text, ByteBuffer value) {
        try {
            return value.equals(parse(text));
        } catch (CqlException e) {
            return false;
        }
    }

    private boolean hasHexadecimalForm() {
        return isPrimaryKey
                && (scalarType == null || scalarType == NativeType.FLOAT || scalarType == NativeType.DOUBLE);
    }

    private ByteBuffer parseHexadecimal(String text) {
        byte[] value = Literals.parse(NativeType.BLOB, text.substring(2));
        try {
            var _ = KeyValues.decodeCanonical(type, ByteBuffer.wrap(value));
        } catch (IllegalArgumentException | BufferUnderflowException | IndexOutOfBoundsException e) {
            throw CqlException.invalid("the bytes are not a serialized value of type " + type.asCql(false, true));
        }
        return ByteBuffer.wrap(value);
    }

    /** The serialized value; null for null. Throws {@link CqlException}. */
    @Nullable
    ByteBuffer parse(@Nullable String text) {
        if (text == null || (text.isBlank() && !isText())) {
            return null;
        }
        if (hasHexadecimalForm() && text.strip().startsWith("0x")) {
            return parseHexadecimal(text.strip());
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
