package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Repeats the stored result of a request, by a command that never runs the request and stores nothing. */
public final class OutcomeLookup implements Callback<byte[]> {
    private final RequestId id;
    private final ResultCallback callback;
    private final Runnable onAbsent;

    /** {@code onAbsent} runs if {@code id} has no outcome, or that of another request. */
    public OutcomeLookup(RequestId id, ResultCallback callback, Runnable onAbsent) {
        this.id = id;
        this.callback = callback;
        this.onAbsent = onAbsent;
    }

    /** Whether a submitted write can end with {@code error} before its stored outcome is read. */
    public static boolean precedesOutcome(CqlException error) {
        return error.getMessage().equals(InputSizeCheck.createError().getMessage());
    }

    /**
     * Submits the lookup.
     *
     * @param token the first of the request
     */
    public void submit(Execution execution, long token, Fingerprint fingerprint, @Nullable CqlException bindError) {
        RequestGuard guard = new RequestGuard(
                id,
                RequestGuard.Proof.NONE,
                RequestGuard.LossRule.NONE,
                execution.getRanges(),
                0,
                execution.getCaller().findRequester());
        WriteCommand command = WriteCommand.create(
                new long[] {token},
                guard,
                fingerprint,
                WriteProgram.createFailing(token),
                execution.getSchemaVersion());
        callback.setBindError(bindError);
        execution.getDatabase().submit(command, this);
    }

    @Override
    public void onSuccess(byte[] result) {
        if (CommandResult.isUnproven(result)
                || Arrays.equals(result, CommandResult.encodeError(id.createReuseError()))) {
            onAbsent.run();
        } else {
            callback.onSuccess(result);
        }
    }

    @Override
    public void onFailure(Failure failure) {
        callback.onFailure(failure);
    }
}
