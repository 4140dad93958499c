package io.rondo.cql.command;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.plan.Result;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import java.util.function.Function;

/** Answers an {@link Execution} with the {@link CommandResult} of its command. */
public record ResultCallback(
        Execution execution, Function<Failure, CqlException> errorFactory, Function<CommandResult, Result> formatter)
        implements Callback<byte[]> {
    @Override
    public void onSuccess(byte[] encoded) {
        Result result;
        try {
            result = formatter.apply(CommandResult.decode(encoded));
        } catch (CqlException e) {
            // Every error but a timeout tells the client that nothing was applied.
            execution.fail(CommandResult.isApplied(encoded) ? errorFactory.apply(Failure.TIMEOUT) : e);
            return;
        }
        execution.complete(result);
    }

    @Override
    public void onFailure(Failure failure) {
        execution.fail(errorFactory.apply(failure));
    }
}
