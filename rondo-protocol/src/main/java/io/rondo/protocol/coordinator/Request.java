package io.rondo.protocol.coordinator;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.row.Span;

/** A client command, from its admission until its transaction ends. */
final class Request {
    final Command command;
    final byte[] encoded;
    final Callback<byte[]> callback;
    final long arrivalMicros;
    boolean isRetry;
    boolean isAnswered;

    Request(Command command, Callback<byte[]> callback, long arrivalMicros) {
        this.command = command;
        this.encoded = command.encode();
        this.callback = callback;
        this.arrivalMicros = arrivalMicros;
    }

    /** A read with a limit is only right on the stored rows, not on those that earlier commands of a batch changed. */
    boolean hasLimitedRead() {
        for (Span span : command.getReads()) {
            if (span.hasLimit()) {
                return true;
            }
        }
        return false;
    }
}
