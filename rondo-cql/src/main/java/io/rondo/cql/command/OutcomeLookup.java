package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the outcome of a request ID from some tokens in turn, and writes nothing. Each read takes this node's schema fence to a
 * majority, so no attempt under an earlier definition of a table commits there afterwards.
 */
public final class OutcomeLookup implements Callback<ReadResult> {
    private final Execution execution;
    private final RequestId id;
    private final LongIterator remainingTokens;
    private final Consumer<@Nullable Outcome> continuation;

    private OutcomeLookup(Execution execution, RequestId id, LongSet tokens, Consumer<@Nullable Outcome> continuation) {
        this.execution = execution;
        this.id = id;
        this.remainingTokens = tokens.iterator();
        this.continuation = continuation;
    }

    /**
     * Passes to {@code continuation}, at low priority, the first outcome in {@code tokens} that decides the request of {@code execution},
     * or null if there is none.
     */
    public static void findOutcome(
            Execution execution, RequestId id, LongSet tokens, Consumer<@Nullable Outcome> continuation) {
        new OutcomeLookup(execution, id, tokens, continuation).readNextToken();
    }

    /** Whether a write that has reached the database can end with {@code error} although it has a stored result. */
    public static boolean precedesOutcome(CqlException error) {
        return error instanceof StoredStatusException
                || error.getMessage().equals(InputSizeCheck.createError().getMessage());
    }

    @Override
    public void onSuccess(ReadResult result) {
        List<Row> rows = result.pages().getFirst().rows();
        execution.getCostMeter().runAtLowPriority(() -> {
            execution.getMemoryMeter().addWorkingBytes(Row.countBytes(rows));
            OwnedOutcome stored = OwnedOutcome.findForRequester(
                    OwnedOutcome.decodeRow(
                            rows.isEmpty() ? null : rows.getFirst().value()),
                    execution.getCaller().findRequester());
            if (stored == null) {
                readNextToken();
            } else {
                continuation.accept(stored.outcome());
            }
        });
    }

    @Override
    public void onFailure(Failure failure) {
        execution.fail(CqlException.ofWriteFailure(failure));
    }

    private void readNextToken() {
        if (remainingTokens.hasNext()) {
            execution.getDatabase().read(List.of(Span.ofKey(id.getOutcomeKey(remainingTokens.nextLong()))), this);
        } else {
            execution.getCostMeter().runAtLowPriority(() -> continuation.accept(null));
        }
    }
}
