package io.rondo.protocol.read;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.message.ForwardedRead;
import io.rondo.protocol.message.Message;
import io.rondo.protocol.row.Span;
import java.util.List;

/** Forwards a {@link SnapshotQuery} to the replica that holds its snapshot. No other replica can answer it. */
final class RemoteSnapshotRead extends Read {
    private final int nodeId;

    RemoteSnapshotRead(Reader reader, int nodeId, List<Span> spans, Callback<ReadResult> callback, long arrivalMicros) {
        super(reader, spans, true, callback, arrivalMicros);
        this.nodeId = nodeId;
    }

    @Override
    void startAttempt() {
        askReplica(nodeId, createRequest());
    }

    @Override
    Message createRequest() {
        return new ForwardedRead(id, spans, probe.epoch());
    }

    @Override
    boolean hasQuorum() {
        return false;
    }

    @Override
    boolean isOutdated() {
        return false;
    }

    @Override
    void hedgeRequest() {}

    @Override
    void onRefusal() {
        fail(Failure.TIMEOUT);
    }
}
