package io.rondo.cql.index;

import io.rondo.cql.StoredValue;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.schema.Index;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How far the build of an index has come. It is stored among the entries, so that any node can continue or report it.
 *
 * @param pagingState that of the scan of the table, or null before its first page
 * @param lossMicros the time of the latest recovery with data loss before that scan, or 0
 */
public record BuildProgress(byte @Nullable [] pagingState, long rowCount, long lossMicros) {
    public static final BuildProgress START = new BuildProgress(null, 0, 0);

    /** The partition of a value starts with the ID of its index, which is positive. */
    private static final byte[] PARTITION_KEY = {0};

    public static CompletableFuture<BuildProgress> load(Database database, Index index) {
        CompletableFuture<ReadResult> read = new CompletableFuture<>();
        database.read(
                List.of(Span.ofKey(ControlRows.getKey(getPartition(index)))),
                StoredValue.createCallback(read, Failure.TIMEOUT));
        return read.thenApply(result -> result.pages().getFirst().rows().stream()
                .findAny()
                .map(BuildProgress::decode)
                .orElse(START));
    }

    /** A later loss may have taken any of the entries so far. */
    public BuildProgress restartIfBefore(long latestLossMicros) {
        return lossMicros < latestLossMicros ? new BuildProgress(null, 0, latestLossMicros) : this;
    }

    public CompletableFuture<?> store(Database database, Index index) {
        byte[] value = new ByteWriter()
                .writeNullableBytes(pagingState)
                .writeVarint(rowCount)
                .writeLong(lossMicros)
                .toArray();
        CompletableFuture<byte[]> write = new CompletableFuture<>();
        database.submit(
                ControlRows.createWrite(getPartition(index), value, 0),
                StoredValue.createCallback(write, Failure.TIMEOUT));
        return write;
    }

    private static Partition getPartition(Index index) {
        return Partition.create(index.id(), PARTITION_KEY);
    }

    private static BuildProgress decode(Row row) {
        ByteReader reader = new ByteReader(
                StoredRow.decodeAll(row.value()).getCell(0).getValue().toArray());
        return new BuildProgress(
                reader.readNullableBytes(), reader.readVarlong(), reader.isReadable() ? reader.readLong() : 0);
    }
}
