package io.rondo.feed;

import io.rondo.cql.schema.Column;
import io.rondo.cql.type.Json;
import io.rondo.cql.type.NativeType;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The values of some columns of a row. */
public final class ColumnValues {
    private static final Set<NativeType> INTEGER_TYPES = Set.of(
            NativeType.TINYINT,
            NativeType.SMALLINT,
            NativeType.INT,
            NativeType.BIGINT,
            NativeType.COUNTER,
            NativeType.VARINT);

    private final List<Column> columns;
    private final List<byte @Nullable []> values;
    private final Map<String, Instant> expiryTimes;

    ColumnValues(List<Column> columns, List<byte @Nullable []> values, Map<String, Instant> expiryTimes) {
        this.columns = columns;
        this.values = values;
        this.expiryTimes = expiryTimes;
    }

    public List<Column> getColumns() {
        return columns;
    }

    /** By column, the time at which the first of its cells with a TTL expires. Expiry causes no event. */
    public Map<String, Instant> getExpiryTimes() {
        return expiryTimes;
    }

    /** The value in the encoding of the native protocol, which a driver's codecs decode. */
    public byte @Nullable [] getBytes(String columnName) {
        return values.get(getIndex(columnName));
    }

    /** The value of a column of an integer type, or 0 if it is null. */
    public long getLong(String columnName) {
        int index = getIndex(columnName);
        if (!(columns.get(index).type() instanceof NativeType type && INTEGER_TYPES.contains(type))) {
            throw new IllegalArgumentException("column %s is not of an integer type".formatted(columnName));
        }
        byte[] value = values.get(index);
        return value == null || value.length == 0 ? 0 : new BigInteger(value).longValueExact();
    }

    /** The value as {@code SELECT JSON} formats it. */
    public String getJson(String columnName) {
        int index = getIndex(columnName);
        return Json.format(columns.get(index).type(), values.get(index));
    }

    byte @Nullable [] getValue(int index) {
        return values.get(index);
    }

    private int getIndex(String columnName) {
        for (int index = 0; index < columns.size(); index++) {
            if (columns.get(index).name().equals(columnName)) {
                return index;
            }
        }
        throw new IllegalArgumentException("column " + columnName + " is not among "
                + columns.stream().map(Column::name).toList());
    }
}
