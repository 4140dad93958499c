package io.rondo.cql.index;

import io.rondo.cql.StoredValue;
import io.rondo.cql.command.Fingerprint;
import io.rondo.cql.command.Mutation;
import io.rondo.cql.command.Operation;
import io.rondo.cql.command.ReadCommand;
import io.rondo.cql.command.RowTarget;
import io.rondo.cql.command.WriteCommand;
import io.rondo.cql.command.WriteProgram;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.row.StoredRow;
import io.rondo.cql.schema.Index;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.bytes.ByteWriter;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How far the build of an index has come. It is stored among the entries, so that any node can continue or report it.
 *
 * @param pagingState that of the scan of the table, or null before its first page
 */
public record BuildProgress(byte @Nullable [] pagingState, long rowCount) {
    public static final BuildProgress START = new BuildProgress(null, 0);

    /** The partition of a value starts with the ID of its index, which is positive. */
    private static final byte[] PARTITION_KEY = {0};

    public static CompletableFuture<BuildProgress> load(Database database, Index index) {
        CompletableFuture<ReadResult> read = new CompletableFuture<>();
        database.read(List.of(Span.ofKey(getKey(index))), StoredValue.createCallback(read, Failure.TIMEOUT));
        return read.thenApply(result -> result.pages().getFirst().rows().stream()
                .findAny()
                .map(BuildProgress::decode)
                .orElse(START));
    }

    public CompletableFuture<?> store(Database database, Index index) {
        byte[] key = getKey(index);
        byte[] value = new ByteWriter()
                .writeNullableBytes(pagingState)
                .writeVarint(rowCount)
                .toArray();
        int[] noColumnIds = {};
        WriteProgram program = new WriteProgram(
                List.of(new RowTarget(key, noColumnIds, false)),
                List.of(),
                List.of(new Mutation.Update(0, 0, List.of(Operation.ofCell(0, value)))),
                noColumnIds,
                false,
                ReadCommand.EMPTY,
                null,
                null,
                null,
                null);
        CompletableFuture<byte[]> write = new CompletableFuture<>();
        database.submit(
                WriteCommand.create(
                        new long[] {Keys.getToken(key)}, null, Fingerprint.NONE, program, Command.ANY_SCHEMA_VERSION),
                StoredValue.createCallback(write, Failure.TIMEOUT));
        return write;
    }

    /** It is that of a static row, and so differs from the key of every entry. */
    private static byte[] getKey(Index index) {
        return Partition.create(index.id(), PARTITION_KEY).getKey(Slice.STATIC_ROW.start());
    }

    private static BuildProgress decode(Row row) {
        ByteReader reader = new ByteReader(
                StoredRow.decodeAll(row.value()).getCell(0).getValue().toArray());
        return new BuildProgress(reader.readNullableBytes(), reader.readVarlong());
    }
}
