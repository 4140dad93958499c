package io.rondo.protocol.coordinator;

import io.rondo.protocol.host.Event;
import io.rondo.protocol.message.Outcome;
import java.util.List;

/** Learns of the end of the transaction from the first three calls, and gets each unanswered request back once in {@link #onResults}. */
interface ProposalListener {
    /** The transaction has waited for its predecessors and its anchor for {@code waitMicros}. */
    void onExecuted(List<Request> batch, Outcome outcome, long waitMicros);

    void onInvalidated(List<Request> batch);

    /** Every request has timed out, and the transaction is left to recovery. */
    void onEndAfterTimeout(List<Request> batch);

    /** The {@code requests} beyond {@code results} have timed out, or did not run. */
    void onResults(List<Request> requests, List<byte[]> results, Event path);

    /** The proposal continues without this request's client. */
    void onTimeout(Request request);
}
