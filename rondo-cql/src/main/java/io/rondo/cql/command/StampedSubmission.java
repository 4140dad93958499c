package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.StampedWriteCommand.Refusal;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;

/** Submits {@code write} as a {@link StampedWriteCommand}, and reports a refusal. {@code callback} gets any other result. */
public record StampedSubmission(Execution execution, WriteCommand write, WriteStamp stamp, Callback<byte[]> callback)
        implements Callback<byte[]> {
    public void start() {
        submitCommand(false);
    }

    @Override
    public void onSuccess(byte[] result) {
        switch (Refusal.findIn(result)) {
            case null -> callback.onSuccess(result);
            case UNREAD_DELETIONS -> submitCommand(true);
            case DUPLICATE ->
                refuseWrite(
                        CqlException.writeTimeout(
                                "A write with the same statement, values and driver timestamp " + stamp.timestamp()
                                        + " has already run, and may have been applied. It was not repeated; use a request ID to get the first result"));
            // A driver that still waits for this write sends it again, with a new timestamp.
            case SUPERSEDED ->
                refuseWrite(
                        CqlException.unavailable("This client has sent the same write with a driver timestamp above "
                                + stamp.timestamp() + ", and its rows have changed since; nothing was applied"));
        }
    }

    @Override
    public void onFailure(Failure failure) {
        callback.onFailure(failure);
    }

    private void submitCommand(boolean readsDeletedSpans) {
        InputSizeCheck.submit(execution, StampedWriteCommand.create(write, stamp, readsDeletedSpans), this);
    }

    private void refuseWrite(CqlException error) {
        execution.recordRefusedStamp(stamp);
        execution.fail(error);
    }
}
