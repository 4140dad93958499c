package io.rondo.cql.command;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Span;
import java.util.List;

/**
 * Submits reads and reclamations as {@link BoundedCommand}s, because their rows can grow before they execute. Above
 * {@code maxInputBytes} they fail with {@link Failure#RESULT_MEMORY}.
 */
public record BoundedDatabase(Database database, int maxInputBytes) implements Database {
    public static boolean needsLimit(Command command) {
        return command instanceof ReadCommand || command instanceof ReclaimCommand || command instanceof PruneCommand;
    }

    @Override
    public void submit(Command command, Callback<byte[]> callback) {
        if (!needsLimit(command)) {
            database.submit(command, callback);
            return;
        }
        database.submit(new BoundedCommand(command, maxInputBytes), new Callback<>() {
            @Override
            public void onSuccess(byte[] result) {
                if (result.length == 0) {
                    callback.onFailure(Failure.RESULT_MEMORY);
                } else {
                    callback.onSuccess(result);
                }
            }

            @Override
            public void onFailure(Failure failure) {
                callback.onFailure(failure);
            }
        });
    }

    @Override
    public boolean hasSeenLargeRows(long[] tokens) {
        return database.hasSeenLargeRows(tokens);
    }

    @Override
    public void read(List<Span> spans, Callback<ReadResult> callback) {
        database.read(spans, callback);
    }
}
