package io.rondo.cql.row;

import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteView;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.ring.ClockGaps;
import io.rondo.protocol.txn.Timestamp;
import org.jspecify.annotations.Nullable;

/** The value of a column, or one part of a multi-cell column. It is constant until its {@link StoredRow} is cleared. */
public final class Cell {
    /** The pseudo-column that INSERT writes, so that a row exists even if all of its columns are null. */
    public static final int ROW_MARKER = -1;

    /** The pseudo-column with the clustering values as written, for types whose ordered encoding is lossy. */
    public static final int EXACT_CLUSTERING = -2;

    static final int HAS_TTL = 2;

    private static final int HAS_AGE = 1;
    private static final int HAS_KEY = 4;
    private static final int FLAG_BITS = 3;
    private static final long MICROS_PER_SECOND = 1_000_000;

    /** The position of {@link #ttlRoundingMicros} in the encoded TTL. Releases before 0.8.0 fail on a number with those bits. */
    private static final int TTL_ROUNDING_SHIFT = Integer.SIZE;

    private final ByteView value;
    private int columnId;
    private @Nullable ByteView key;
    private long writeMicros;
    private int ttlSeconds;

    /** By which {@link #ttlSeconds} exceeds the lifetime. Only a write that keeps the expiry time of an older cell needs it. */
    private int ttlRoundingMicros;

    Cell() {
        value = new ByteView();
    }

    /** @param writeMicros in cluster time */
    public Cell(int columnId, @Nullable ByteView key, ByteView value, long writeMicros, int ttlSeconds) {
        this.columnId = columnId;
        this.key = key;
        this.value = value;
        this.writeMicros = writeMicros;
        this.ttlSeconds = ttlSeconds;
    }

    /** A cell whose lifetime need not be a whole number of seconds. */
    public static Cell ofTtlMicros(
            int columnId, @Nullable ByteView key, ByteView value, long writeMicros, long ttlMicros) {
        Cell cell = new Cell(columnId, key, value, writeMicros, (int) Math.ceilDiv(ttlMicros, MICROS_PER_SECOND));
        cell.ttlRoundingMicros = (int) (cell.ttlSeconds * MICROS_PER_SECOND - ttlMicros);
        return cell;
    }

    public int getColumnId() {
        return columnId;
    }

    /** The map key, set member or field index; null for a list element and for a whole value. */
    public @Nullable ByteView getKey() {
        return key;
    }

    public ByteView getValue() {
        return value;
    }

    /** The commit timestamp of the write. */
    public long getWriteMicros() {
        return writeMicros;
    }

    /** The lifetime of the cell, or 0 if it never expires. */
    public long getTtlMicros() {
        return ttlSeconds * MICROS_PER_SECOND - ttlRoundingMicros;
    }

    /** {@link #getTtlMicros}, rounded up. */
    public int getTtlSeconds() {
        return ttlSeconds;
    }

    /** The rest of the lifetime at {@code timestampMicros}, which is not positive once the cell has expired. */
    public long getRemainingMicros(long timestampMicros, ClockGaps gaps) {
        return ttlSeconds == 0 || timestampMicros == Long.MIN_VALUE
                ? Long.MAX_VALUE
                : gaps.computeExpiryMicros(writeMicros, getTtlMicros()) - Timestamp.toClusterMicros(timestampMicros);
    }

    /** Decodes the next cell of a row whose newest write time is {@code newestMicros} into this instance, and returns it. */
    Cell read(ByteReader reader, long newestMicros) {
        int header = reader.readVarint();
        columnId = (header >>> FLAG_BITS) + EXACT_CLUSTERING;
        writeMicros = (header & HAS_AGE) == 0 ? newestMicros : newestMicros - reader.readVarlong();
        long encodedTtl = (header & HAS_TTL) == 0 ? 0 : reader.readVarlong();
        ttlSeconds = (int) encodedTtl;
        ttlRoundingMicros = (int) (encodedTtl >>> TTL_ROUNDING_SHIFT);
        if ((header & HAS_KEY) == 0) {
            key = null;
        } else {
            key = key == null ? new ByteView() : key;
            reader.readBytesInto(key);
        }
        reader.readBytesInto(value);
        return this;
    }

    /** Writes a varint of the column ID and flags, the optional age, TTL and key, and the value. */
    void write(ByteWriter writer, long newestMicros) {
        long ageMicros = newestMicros - writeMicros;
        int flags = (ageMicros == 0 ? 0 : HAS_AGE) | (ttlSeconds == 0 ? 0 : HAS_TTL) | (key == null ? 0 : HAS_KEY);
        writer.writeVarint((columnId - EXACT_CLUSTERING) << FLAG_BITS | flags);
        if (ageMicros != 0) {
            writer.writeVarint(ageMicros);
        }
        if (ttlSeconds != 0) {
            writer.writeVarint(encodeTtl());
        }
        if (key != null) {
            writer.writeView(key);
        }
        writer.writeView(value);
    }

    /** The number of bytes that {@link #write} writes. */
    int getEncodedLength(long newestMicros) {
        return getVarintLength((columnId - EXACT_CLUSTERING) << FLAG_BITS)
                + (writeMicros == newestMicros ? 0 : getVarintLength(newestMicros - writeMicros))
                + (ttlSeconds == 0 ? 0 : getVarintLength(encodeTtl()))
                + (key == null ? 0 : getVarintLength(key.getLength()) + key.getLength())
                + getVarintLength(value.getLength())
                + value.getLength();
    }

    void clear() {
        key = null;
        value.clear();
    }

    private long encodeTtl() {
        return (long) ttlRoundingMicros << TTL_ROUNDING_SHIFT | ttlSeconds;
    }

    private static int getVarintLength(long number) {
        return (Long.SIZE + 6 - Long.numberOfLeadingZeros(number | 1)) / 7;
    }
}
