package io.rondo.cql.select;

import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.api.SnapshotQuery;
import io.rondo.protocol.row.Span;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition at one instant. A replica keeps it from the first read until {@link #close}, while writes go on. */
final class PartitionSnapshot {
    private final Database database;
    private final Partition partition;

    /** Has the handle and the time of the snapshot. */
    private @Nullable ReadResult openResult;

    PartitionSnapshot(Database database, Partition partition) {
        this.database = database;
        this.partition = partition;
    }

    /** See {@link SnapshotQuery#encodeRead}. The times of the result settle the expiry of its cells. */
    void readChunk(List<Span> spans, int maxBytes, Callback<ReadResult> callback) {
        ReadResult opened = openResult;
        if (opened == null) {
            database.read(
                    SnapshotQuery.encodeOpen(partition.getSpan(Slice.WHOLE_PARTITION)),
                    Callbacks.then(callback, result -> {
                        openResult = result;
                        readChunk(spans, maxBytes, callback);
                    }));
            return;
        }
        database.read(
                SnapshotQuery.encodeRead(SnapshotQuery.decodeHandle(opened), spans, maxBytes),
                Callbacks.map(
                        callback,
                        chunk -> new ReadResult(chunk.pages(), opened.committedMicros(), opened.observedMicros())));
    }

    /** If this fails, the snapshot expires. */
    void close() {
        if (openResult != null) {
            database.read(SnapshotQuery.encodeClose(SnapshotQuery.decodeHandle(openResult)), Callbacks.ignore());
        }
    }
}
