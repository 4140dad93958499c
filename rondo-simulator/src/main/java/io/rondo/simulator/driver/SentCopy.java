package io.rondo.simulator.driver;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.simulator.core.Trace;
import org.jspecify.annotations.Nullable;

/** One frame that a driver has sent for a request. */
public final class SentCopy {
    /** Why a driver sends a frame. A campaign must reach each. */
    public enum Cause {
        COPY_FIRST,
        COPY_SPECULATIVE,
        COPY_AFTER_UNPREPARED,
        COPY_AFTER_ERROR,
        COPY_AFTER_CLOSE,
        COPY_AFTER_TIMEOUT
    }

    private final Cause cause;
    private final DriverConnection connection;
    private final long timestamp;
    private final long sentMicros;
    private long stallMicros;
    private @Nullable Message response;
    private long responseMicros = Long.MAX_VALUE;

    SentCopy(Cause cause, DriverConnection connection, long timestamp, long sentMicros) {
        this.cause = cause;
        this.connection = connection;
        this.timestamp = timestamp;
        this.sentMicros = sentMicros;
    }

    void setResponse(Message message, long nowMicros) {
        response = message;
        responseMicros = nowMicros;
    }

    void setStallMicros(long micros) {
        stallMicros = micros;
    }

    /** The longest silence of the connection between the send of this frame and its arrival. */
    public long getStallMicros() {
        return stallMicros;
    }

    public Cause getCause() {
        return cause;
    }

    public long getTimestamp() {
        return timestamp;
    }

    public long getSentMicros() {
        return sentMicros;
    }

    /** {@code Long.MAX_VALUE} if no response has arrived. */
    public long getResponseMicros() {
        return responseMicros;
    }

    public boolean sharesConnectionWith(SentCopy other) {
        return connection.equals(other.connection);
    }

    public long getServerCloseMicros() {
        return connection.getSocket().getServerCloseMicros();
    }

    public boolean hasError(int errorCode) {
        return response instanceof com.datastax.oss.protocol.internal.response.Error error && error.code == errorCode;
    }

    /** Whether the response promises that this frame had no effect. */
    public boolean isRefused() {
        return response != null
                && response.opcode == ProtocolConstants.Opcode.ERROR
                && !hasError(ErrorCode.WRITE_TIMEOUT);
    }

    @Override
    public String toString() {
        return "%s on %s at %d, stalled for %d, with timestamp %d: %s"
                .formatted(
                        cause,
                        connection,
                        sentMicros,
                        stallMicros,
                        timestamp - Trace.START_WALL_MICROS,
                        response == null ? "no response" : response + " at " + responseMicros);
    }
}
