package io.rondo.plugin.internal;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.NodeUnavailableException;
import com.datastax.oss.driver.api.core.RequestThrottlingException;
import com.datastax.oss.driver.api.core.connection.BusyConnectionException;
import com.datastax.oss.driver.api.core.connection.FrameTooLongException;
import com.datastax.oss.driver.api.core.servererrors.BootstrappingException;
import com.datastax.oss.driver.api.core.servererrors.FunctionFailureException;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.ProtocolError;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.servererrors.ServerError;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import java.util.concurrent.CompletionException;

/** Classifies the errors that the driver reports for one attempt of a statement that is not marked idempotent. */
public final class AttemptErrors {
    private AttemptErrors() {}

    /** Returns whether the attempt may have taken effect, or may still do so. Says nothing about other attempts. */
    public static boolean mayHaveApplied(Throwable error) {
        // The driver moves a non-idempotent statement to the next node only if it was not sent or was refused.
        return !(error instanceof AllNodesFailedException
                || error instanceof NodeUnavailableException
                || error instanceof BusyConnectionException
                || error instanceof RequestThrottlingException
                || error instanceof UnavailableException
                || error instanceof OverloadedException
                || error instanceof BootstrappingException
                || error instanceof ServerError
                || error instanceof FunctionFailureException
                || error instanceof QueryValidationException);
    }

    /** Returns whether another attempt can succeed, as opposed to an error in the request itself. */
    public static boolean isRetryable(Throwable error) {
        return error instanceof DriverException
                && !(error instanceof QueryValidationException
                        || error instanceof FunctionFailureException
                        || error instanceof ProtocolError
                        || error instanceof FrameTooLongException);
    }

    /** Removes the wrapper that dependent completion stages put around an error. */
    public static Throwable unwrap(Throwable error) {
        return error instanceof CompletionException && error.getCause() != null ? error.getCause() : error;
    }
}
