package io.rondo.storage.rows;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rondo.protocol.codec.Wire;
import io.rondo.protocol.row.KeyIntervals;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * What the database stores about itself, under keys above the highest token. It is always written whole.
 *
 * @param generation rises whenever all rows are lost, so that the counts of the new rows exceed those of the old ones
 * @param damage the keys whose rows are lost
 * @param watermarks one for each loop
 */
record StoreMetadata(long generation, KeyIntervals damage, List<Watermark> watermarks) {
    static final byte[] ROWS_START = Keys.getTokenStart(Long.MIN_VALUE);
    static final byte[] ROWS_END = Keys.getTokenEnd(Long.MAX_VALUE);
    static final KeyIntervals ALL_ROWS = KeyIntervals.EMPTY.union(ROWS_START, ROWS_END);

    private static final byte[] FORMAT_VERSION = {1};
    private static final int DAMAGE_INDEX = -2;
    private static final int FORMAT_VERSION_INDEX = -1;
    private static final int GENERATION_SHIFT = 48;

    /** The only part that never changes. */
    static final Row VERSION_ROW = new Row(createKey(FORMAT_VERSION_INDEX), FORMAT_VERSION);

    @FunctionalInterface
    interface Source {
        byte @Nullable [] getValue(byte[] key) throws RocksDBException;
    }

    static StoreMetadata createEmpty(int loopCount) {
        return new StoreMetadata(0, KeyIntervals.EMPTY, Collections.nCopies(loopCount, Watermark.decode(null)));
    }

    static StoreMetadata readFrom(Source source, int loopCount) throws RocksDBException, IOException {
        byte[] version = source.getValue(createKey(FORMAT_VERSION_INDEX));
        if (version != null && !Arrays.equals(version, FORMAT_VERSION)) {
            throw new IOException("the row store has format version %s; supported version: %s"
                    .formatted(Arrays.toString(version), Arrays.toString(FORMAT_VERSION)));
        }
        List<Watermark> watermarks = new ArrayList<>();
        for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
            watermarks.add(Watermark.decode(source.getValue(createKey(loopIndex))));
        }
        byte[] damageBytes = source.getValue(createKey(DAMAGE_INDEX));
        if (damageBytes == null) {
            return new StoreMetadata(0, KeyIntervals.EMPTY, watermarks);
        }
        ByteBuf buffer = Unpooled.wrappedBuffer(damageBytes);
        long generation = buffer.readLong();
        KeyIntervals damage = KeyIntervals.EMPTY;
        while (buffer.isReadable()) {
            damage = damage.union(Wire.readBytes(buffer), Wire.readBytes(buffer));
        }
        return new StoreMetadata(generation, damage, watermarks);
    }

    /** The stored form, in key order. */
    List<Row> toRows() {
        List<Row> rows = new ArrayList<>();
        for (int loopIndex = 0; loopIndex < watermarks.size(); loopIndex++) {
            rows.add(new Row(createKey(loopIndex), watermarks.get(loopIndex).encode()));
        }
        ByteBuf buffer = Unpooled.buffer().writeLong(generation);
        for (Write.DeleteInterval interval : damage.toDeletions()) {
            Wire.writeBytes(buffer, interval.key());
            Wire.writeBytes(buffer, interval.end());
        }
        rows.add(new Row(createKey(DAMAGE_INDEX), ByteBufUtil.getBytes(buffer)));
        rows.add(VERSION_ROW);
        return rows;
    }

    /** The keys of a loop's index follow those of the metadata, in the order of the loops. */
    static byte[] createIndexPrefix(int loopIndex) {
        byte[] prefix = Keys.getSuccessor(createKey(FORMAT_VERSION_INDEX));
        prefix[prefix.length - 1] = (byte) loopIndex;
        return prefix;
    }

    private static byte[] createKey(int index) {
        return ByteBuffer.allocate(ROWS_END.length + Integer.BYTES)
                .put(ROWS_END)
                .putInt(index)
                .array();
    }

    /** {@code count}, raised above every count of an earlier generation. */
    long addGeneration(long count) {
        return (generation << GENERATION_SHIFT) + count;
    }

    /** The generation in a result of {@link #addGeneration}. */
    static long extractGeneration(long count) {
        return count >>> GENERATION_SHIFT;
    }

    /** With all rows lost, in a generation above this one and that of {@code lostCount}. */
    StoreMetadata withTotalLoss(long lostCount) {
        return new StoreMetadata(
                Math.max(generation, extractGeneration(lostCount)) + 1, damage.union(ROWS_START, ROWS_END), watermarks);
    }

    StoreMetadata withDamage(byte[] start, byte[] end) {
        return new StoreMetadata(generation, damage.union(start, Keys.min(end, ROWS_END)), watermarks);
    }

    /** A deletion of another generation repairs nothing, because the files that were ingested after it may be lost. */
    StoreMetadata withRepair(Write.DeleteInterval deletion, long deletionGeneration) {
        return deletionGeneration == generation
                ? new StoreMetadata(generation, damage.subtract(deletion.key(), deletion.end()), watermarks)
                : this;
    }

    StoreMetadata withFlushOf(FrozenBuffer frozen) {
        List<Watermark> newWatermarks = new ArrayList<>(watermarks);
        newWatermarks.set(frozen.loopIndex(), frozen.watermark());
        StoreMetadata result = new StoreMetadata(generation, damage, newWatermarks);
        for (Write.DeleteInterval repair : frozen.repairs().toDeletions()) {
            result = result.withRepair(repair, frozen.repairGeneration());
        }
        return result;
    }
}
