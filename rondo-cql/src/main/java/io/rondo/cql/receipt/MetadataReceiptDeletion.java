package io.rondo.cql.receipt;

import io.rondo.cql.StoredValue;
import io.rondo.cql.bytes.KeySpace;
import io.rondo.cql.command.ReclaimCommand;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes the receipts of the metadata partition, from which compactions remove nothing. Some hold the hash of a statement with a password. */
public final class MetadataReceiptDeletion {
    private volatile boolean isDone;

    /** Runs the deletion once in each process of an upgraded cluster, after the transition. Call periodically. */
    public CompletableFuture<?> runIfDue(Database database, FeatureLevel level, Clock clock) {
        if (isDone || level.isFoundingLevel() || Receipts.areInUse(level, clock)) {
            return CompletableFuture.completedFuture(true);
        }
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        database.submit(createCommand(), StoredValue.createCallback(result, Failure.TIMEOUT));
        return result.thenRun(() -> isDone = true);
    }

    private static Command createCommand() {
        byte[] start = Keys.allocate(Ranges.METADATA_TOKEN, 1);
        byte[] end = start.clone();
        start[Keys.TOKEN_LENGTH] = KeySpace.WRITE_RECEIPT;
        end[Keys.TOKEN_LENGTH] = KeySpace.WRITE_RECEIPT + 1;
        return new ReclaimCommand(
                List.of(), List.of(), List.of(Span.ofInterval(start, end)), Ranges.METADATA_TOKEN, true);
    }
}
