package io.rondo.simulator.driver;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.response.error.ReadTimeout;
import com.datastax.oss.protocol.internal.response.error.Unavailable;
import com.datastax.oss.protocol.internal.response.error.WriteTimeout;
import org.jspecify.annotations.Nullable;

/** The default retry policies of the Java, Python and Node.js drivers, and gocql's optional {@code SimpleRetryPolicy}. */
final class RetryPolicy {
    /** What a driver does after a failed frame. */
    enum Decision {
        FAIL,
        SAME_NODE,
        NEXT_NODE
    }

    private static final int MAX_GOCQL_RETRY_COUNT = 3;

    private RetryPolicy() {}

    /** @param response an error other than {@code UNPREPARED}, or null after a close or the timeout of a frame */
    static Decision decideRetry(
            DriverOptions options, boolean isIdempotent, int retryCount, @Nullable Message response) {
        if (options.kind() == DriverKind.GOCQL) {
            return retryIf(options.hasRetryPolicy() && retryCount < MAX_GOCQL_RETRY_COUNT, Decision.NEXT_NODE);
        }
        // Python consults idempotence only for speculation.
        boolean mayRepeat = isIdempotent || options.kind() == DriverKind.PYTHON;
        return switch (response) {
            case null -> retryIf(mayRepeat, Decision.NEXT_NODE);
            case ReadTimeout timeout ->
                retryIf(
                        retryCount == 0 && timeout.received >= timeout.blockFor && !timeout.dataPresent,
                        Decision.SAME_NODE);
            case WriteTimeout timeout ->
                retryIf(retryCount == 0 && mayRepeat && timeout.writeType.equals("BATCH_LOG"), Decision.SAME_NODE);
            case Unavailable _ -> retryIf(retryCount == 0, Decision.NEXT_NODE);
            case com.datastax.oss.protocol.internal.response.Error error ->
                retryIf(
                        mayRepeat && (error.code == ErrorCode.OVERLOADED || error.code == ErrorCode.SERVER_ERROR),
                        Decision.NEXT_NODE);
            default -> Decision.FAIL;
        };
    }

    private static Decision retryIf(boolean condition, Decision retry) {
        return condition ? retry : Decision.FAIL;
    }
}
