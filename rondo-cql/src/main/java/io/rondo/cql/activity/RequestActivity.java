package io.rondo.cql.activity;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.CqlException;
import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.OverloadedException;
import io.rondo.cql.bytes.KeySpace;
import io.rondo.protocol.row.Keys;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the statistics need to know of a request. It is the request's superclass, so that it needs no allocation. Other threads than the
 * one that works on the request read its fields without synchronization, and tolerate old values.
 */
public abstract class RequestActivity {
    final ClientActivity client;
    final long arrivalMicros;

    /** The index in its loop's array of running requests. */
    int runningIndex;

    private @Nullable StatementLabel label;
    private byte @Nullable [] firstRowKey;
    private byte @Nullable [] lastRowKey;
    private @Nullable TraceRecorder trace;
    private volatile boolean isKilled;

    protected RequestActivity(ClientActivity client, long arrivalMicros) {
        this.client = client;
        this.arrivalMicros = arrivalMicros;
    }

    public abstract int getStreamId();

    /** The CPU time that the rows, bytes and expressions of the request have taken so far, as estimated from their numbers. */
    protected abstract long estimateCostNanos();

    /** Call once, on the connection's event loop. */
    public final void recordStart(@Nullable TraceRecorder newTrace) {
        if (newTrace != null) {
            trace = newTrace;
            client.traceIdsByStreamId.put(getStreamId(), newTrace.id);
        }
        client.loop.addRunningRequest(this);
    }

    /** Call once, on any thread, before the response is sent. */
    public final void recordEnd(@Nullable CqlException error) {
        if (trace != null) {
            trace.finishTrace(this, error);
        }
        client.loop.finishRequest(this, error);
    }

    public final void setLabel(StatementLabel newLabel) {
        label = newLabel;
    }

    /** Only the partitions of the first and the last {@code key} of a table row are attributed to the request. */
    public final void recordRowKey(byte[] key) {
        if (key.length > Keys.TOKEN_LENGTH && key[Keys.TOKEN_LENGTH] == KeySpace.TABLE_ROW) {
            if (firstRowKey == null) {
                firstRowKey = key;
            } else {
                lastRowKey = key;
            }
        }
    }

    /** Null unless the client has asked for a trace. */
    public final @Nullable TraceRecorder findTrace() {
        return trace;
    }

    public final boolean isKilled() {
        return isKilled;
    }

    /** Only a SELECT can be killed. A write may have been proposed, and its client needs the true outcome. */
    final boolean tryKill() {
        if (getLabel().isSelect()) {
            isKilled = true;
        }
        return isKilled;
    }

    final StatementLabel getLabel() {
        return Objects.requireNonNullElse(label, StatementLabel.Single.UNPLANNED);
    }

    final List<byte[]> getRowKeys() {
        return Stream.concat(Stream.ofNullable(firstRowKey), Stream.ofNullable(lastRowKey))
                .toList();
    }

    /** A hash that identifies this request in the cluster. */
    final String computeId() {
        String identity = client.formatAddress() + " " + getStreamId() + " " + arrivalMicros;
        return HexFormat.of().toHexDigits(Murmur3Partitioner.getToken(identity.getBytes(UTF_8)));
    }

    /** Omits the message of {@code error}, which can contain values. */
    static String describeOutcome(@Nullable CqlException error) {
        if (error == null) {
            return "OK";
        }
        return error instanceof OverloadedException refusal
                ? refusal.getReason().name()
                : switch (error.getCode()) {
                    case ErrorCode.READ_TIMEOUT, ErrorCode.WRITE_TIMEOUT -> "TIMEOUT";
                    case ErrorCode.UNAVAILABLE -> "UNAVAILABLE";
                    case ErrorCode.UNAUTHORIZED, ErrorCode.AUTH_ERROR -> "UNAUTHORIZED";
                    case ErrorCode.UNPREPARED -> "UNPREPARED";
                    case ErrorCode.SERVER_ERROR -> "SERVER_ERROR";
                    default -> "INVALID";
                };
    }
}
