package io.rondo.cql;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.protocol.api.Failure;

/** An error to report to the client, with its native-protocol code. It has no stack trace. */
public class CqlException extends RuntimeException {
    private final int code;

    protected CqlException(int code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    /** One of {@link ErrorCode}. */
    public int getCode() {
        return code;
    }

    /** Whether the statement or its values are the cause, rather than the state of the cluster or the role. */
    public boolean isValidationError() {
        return code == ErrorCode.INVALID || code == ErrorCode.SYNTAX_ERROR || code == ErrorCode.FUNCTION_FAILURE;
    }

    public void throwUnlessValidationError() {
        if (!isValidationError()) {
            throw this;
        }
    }

    @Override
    public String getMessage() {
        return requireNonNull(super.getMessage());
    }

    public static CqlException syntax(String message) {
        return new CqlException(ErrorCode.SYNTAX_ERROR, message);
    }

    public static CqlException invalid(String message) {
        return new CqlException(ErrorCode.INVALID, message);
    }

    /** Valid CQL that Rondo does not implement. */
    public static CqlException unsupported(String feature) {
        return invalid("Unsupported feature: " + feature);
    }

    public static CqlException configuration(String message) {
        return new CqlException(ErrorCode.CONFIG_ERROR, message);
    }

    public static CqlException protocol(String message) {
        return new CqlException(ErrorCode.PROTOCOL_ERROR, message);
    }

    public static CqlException unauthorized(String message) {
        return new CqlException(ErrorCode.UNAUTHORIZED, message);
    }

    public static CqlException badCredentials(String message) {
        return new CqlException(ErrorCode.AUTH_ERROR, message);
    }

    public static CqlException writeTimeout(String message) {
        return new CqlException(ErrorCode.WRITE_TIMEOUT, message);
    }

    /** Stock drivers send the request to the next node. */
    public static CqlException unavailable(String message) {
        return new CqlException(ErrorCode.UNAVAILABLE, message);
    }

    /** A defect in this node. Some drivers resend after it, so the request must not have been applied. */
    public static CqlException serverError(String message) {
        return new CqlException(ErrorCode.SERVER_ERROR, message);
    }

    /** The error for a failed {@code Database.read}. */
    public static CqlException ofReadFailure(Failure failure) {
        return failure == Failure.TIMEOUT
                ? new CqlException(ErrorCode.READ_TIMEOUT, "The read timed out")
                : ofWriteFailure(failure);
    }

    /**
     * The error for a failed {@code Database.submit}. Drivers resend after Unavailable and Overloaded, so a write that
     * may have been applied is always a WriteTimeout.
     */
    public static CqlException ofWriteFailure(Failure failure) {
        return switch (failure) {
            case UNAVAILABLE -> unavailable("No majority of replicas is reachable; nothing was applied");
            case TIMEOUT -> writeTimeout("The write timed out and may still be applied");
            case STALE_SCHEMA -> new StaleSchemaException();
            default -> new OverloadedException(failure);
        };
    }
}
