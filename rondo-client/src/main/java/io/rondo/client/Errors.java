package io.rondo.client;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.RequestThrottlingException;
import com.datastax.oss.driver.api.core.connection.FrameTooLongException;
import com.datastax.oss.driver.api.core.servererrors.FunctionFailureException;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.ProtocolError;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.servererrors.ServerError;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Classifies the errors that the driver reports for one attempt of a statement that is not marked idempotent. */
public final class Errors {
    private Errors() {}

    /** Returns whether the attempt may have taken effect, or may still do so. Says nothing about other attempts. */
    public static boolean mayHaveApplied(Throwable error) {
        // The driver moves a non-idempotent statement to the next node only if it was not sent or was refused.
        return !(error instanceof AllNodesFailedException
                || error instanceof RequestThrottlingException
                || error instanceof UnavailableException
                || error instanceof OverloadedException
                || error instanceof ServerError
                || error instanceof FunctionFailureException
                || error instanceof QueryValidationException
                || error instanceof TransactionAbortedException);
    }

    /** Returns whether another attempt can succeed, as opposed to an error in the request itself. */
    public static boolean isRetryable(Throwable error) {
        return error instanceof DriverException
                && !(error instanceof QueryValidationException
                        || error instanceof FunctionFailureException
                        || error instanceof ProtocolError
                        || error instanceof FrameTooLongException);
    }

    /** Returns whether the request ID belongs to another statement. The protocol has no error code for that. */
    static boolean isRequestIdReuse(Throwable error) {
        return error instanceof InvalidQueryException
                && String.valueOf(error.getMessage()).contains("was already used for a different statement");
    }

    /** Returns whether the node has found too many nodes down. It also responds with {@code Unavailable} if overloaded replicas are late. */
    static boolean reportsLostMajority(Throwable error) {
        return error instanceof UnavailableException unavailable && unavailable.getAlive() < unavailable.getRequired();
    }

    /** Returns the error of the attempt's node, which the driver wraps if it would have tried another node. */
    static Throwable getNodeError(Throwable error) {
        return error instanceof AllNodesFailedException failure
                ? failure.getAllErrors().values().stream()
                        .flatMap(List::stream)
                        .findFirst()
                        .orElse(error)
                : error;
    }

    /** Removes the wrapper that dependent completion stages put around an error. */
    public static Throwable unwrap(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }
}
