package io.rondo.cql.row;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.MapType;
import io.rondo.protocol.bytes.ByteReader;

/** The limits on the size of data and statements. Commands enforce some of them, so all nodes must agree on them. */
public final class Limits {
    public static final int MAX_KEY_BYTES = 65_535;
    public static final int MAX_VALUE_BYTES = 4 << 20;

    /** For one request: its encoded size, and separately the size of the rows that it leaves or returns. */
    public static final int MAX_REQUEST_BYTES = 16 << 20;

    /** The stored size of the rows that one request names. Those of one token must fit a message between nodes. */
    public static final int MAX_INPUT_BYTES = 192 << 20;

    /** The rows and slices that one request names, after the expansion of IN. */
    public static final int MAX_REQUEST_ROWS = 8192;

    public static final int MAX_REQUEST_PARTITIONS = 1024;

    /** For a collection that is not frozen. Every update rewrites its row. */
    public static final int MAX_COLLECTION_ELEMENTS = 65_535;

    /** The values in one page of a result, or in a whole result if it cannot be paged. */
    public static final int MAX_RESULT_BYTES = 64 << 20;

    public static final int MAX_TTL_SECONDS = 20 * 365 * 24 * 60 * 60;

    /** The rows of one request that are read by a computed key or by {@code LET ... LIMIT 1}. */
    public static final int MAX_LOCATED_ROWS = 128;

    /** The stored size of those rows, and of the expired rows that precede them. */
    public static final int MAX_LOCATED_BYTES = 32 << 20;

    /** The stored size of the rows that one request changes or deletes by key in tables with a feed, whose events contain them. */
    public static final int MAX_PREVIOUS_ROW_BYTES = 48 << 20;

    /** So many bytes of the slices and computed keys that a request deletes are read, to find their index entries. */
    public static final int MAX_DELETED_READ_BYTES = 1 << 20;

    private Limits() {}

    public static int checkTtl(long seconds) {
        if (seconds < 0 || seconds > MAX_TTL_SECONDS) {
            throw invalid("A TTL must be from 0 to " + MAX_TTL_SECONDS + " seconds, got " + seconds);
        }
        return (int) seconds;
    }

    /** Refuses the request if {@code actual} exceeds {@code limit}. */
    public static void check(String quantity, long actual, int limit) {
        if (actual > limit) {
            throw invalid("The %s is %d, above the limit of %d".formatted(quantity, actual, limit));
        }
    }

    /** Whether {@link #check} has thrown {@code error}. */
    public static boolean isLimitError(CqlException error) {
        return error.getMessage().contains(", above the limit of ");
    }

    /** Checks {@link #MAX_VALUE_BYTES}, which applies to each element or field of a value that is not frozen. */
    public static void checkValueSize(DataType type, byte[] value) {
        if (value.length <= MAX_VALUE_BYTES || !type.isMultiCell()) {
            check("size in bytes of a value", value.length, MAX_VALUE_BYTES);
            return;
        }
        ByteReader reader = new ByteReader(value, type instanceof CollectionType ? Integer.BYTES : 0);
        for (int partCount = 1; reader.getRemaining() >= Integer.BYTES; partCount++) {
            int length = (int) reader.readFixed(Integer.BYTES);
            check("size in bytes of a value", length, MAX_VALUE_BYTES);
            check(
                    "number of elements of a collection",
                    type instanceof MapType ? partCount / 2 : partCount,
                    MAX_COLLECTION_ELEMENTS);
            reader.skip(Math.clamp(length, 0, reader.getRemaining()));
        }
    }
}
