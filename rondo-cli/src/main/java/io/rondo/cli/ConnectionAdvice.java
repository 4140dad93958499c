package io.rondo.cli;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.auth.AuthenticationException;
import com.datastax.oss.driver.api.core.connection.ClosedConnectionException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Explains why the driver could not open a session.
 *
 * @param loginOption the option that supplies a login, or null if one was supplied
 * @param tlsOption the option that turns TLS on
 */
public record ConnectionAdvice(@Nullable String loginOption, String tlsOption) {
    public String describeFailure(RuntimeException failure) {
        return failure instanceof AllNodesFailedException nodeFailures
                ? describeCause(nodeFailures.getAllErrors().values().stream()
                        .flatMap(List::stream)
                        .findFirst()
                        .orElse(failure))
                : getMessage(failure);
    }

    private String describeCause(Throwable failure) {
        if (failure instanceof AuthenticationException && loginOption != null) {
            return "the node requires a login; pass " + loginOption;
        }
        if (failure instanceof ClosedConnectionException) {
            return "the node closed the connection; if it uses TLS, pass " + tlsOption;
        }
        if (failure.getSuppressed().length > 0) {
            return describeCause(failure.getSuppressed()[0]);
        }
        return failure.getCause() == null ? getMessage(failure) : describeCause(failure.getCause());
    }

    private static String getMessage(Throwable failure) {
        return Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    }
}
