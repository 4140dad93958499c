package io.rondo.simulator.driver;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import io.rondo.simulator.cluster.Machine;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.driver.SentCopy.Cause;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One {@link Call} inside a driver: its retries, preparations and speculative executions, and the record of what it has sent. */
public final class DriverRequest {
    /** Threads take their timestamps in another order than the one in which their frames are written. */
    private static final long MAX_WRITE_DELAY_MICROS = 300;

    private final DriverSession session;
    private final Environment environment;
    private final DriverOptions options;
    private final DriverKind kind;
    private final Call call;
    private final Consumer<DriverRequest> callback;
    private final Queue<Machine> queryPlan;
    private final Map<String, ByteBuffer> payload = new TreeMap<>();
    private final List<SentCopy> copies = new ArrayList<>();
    private final long firstTimestamp;
    private int activeExecutionCount;
    private boolean hasSpeculated;

    /** Python counts the retries of all executions together. */
    private int totalRetryCount;

    private @Nullable Message response;
    private long endMicros = Long.MAX_VALUE;

    DriverRequest(DriverSession session, Call call, Consumer<DriverRequest> callback) {
        this.session = session;
        this.call = call;
        this.callback = callback;
        environment = session.getCluster().getEnvironment();
        options = session.getOptions();
        kind = options.kind();
        queryPlan = session.createQueryPlan();
        firstTimestamp = session.createTimestamp();
        if (options.hasPlugIn() && call.writesRows()) {
            // A UUID of version 7, in the mode of an automatic ID.
            payload.put(
                    "request-id",
                    ByteBuffer.allocate(16)
                            .putLong(0, (session.getWallMicros() / 1000) << 16 | 0x7000)
                            .putLong(8, environment.random().nextLong() >>> 2 | Long.MIN_VALUE));
            payload.put("request-mode", ByteBuffer.wrap(new byte[] {1}));
        }
    }

    public DriverSession getSession() {
        return session;
    }

    public Call getCall() {
        return call;
    }

    public boolean hasSpeculated() {
        return hasSpeculated;
    }

    public boolean hasRequestId() {
        return !payload.isEmpty();
    }

    /** Grows after the request has ended if the driver retries an abandoned execution. */
    public List<SentCopy> getCopies() {
        return Collections.unmodifiableList(copies);
    }

    /** What the application has received. Null if the driver has timed out, lost its connection or found no node. */
    public @Nullable Message findResponse() {
        return response;
    }

    public boolean isSuccessful() {
        return response != null && response.opcode == ProtocolConstants.Opcode.RESULT;
    }

    /** The time at which the application received the result or the error. */
    public long getEndMicros() {
        return endMicros;
    }

    void start() {
        session.getTrace().log(session, "executes", call.toString());
        if (!kind.hasTimeoutPerFrame()) {
            environment.queue().schedule(options.timeoutMicros(), () -> finish(null));
        }
        if (isIdempotent() && options.speculationDelayMicros() > 0) {
            environment.queue().schedule(options.speculationDelayMicros(), () -> {
                if (!isFinished()) {
                    hasSpeculated = true;
                    new Execution(Cause.COPY_SPECULATIVE).sendToNextNode();
                }
            });
        }
        new Execution(Cause.COPY_FIRST).sendToNextNode();
    }

    private boolean isIdempotent() {
        return call.isIdempotent() || hasRequestId();
    }

    private boolean isFinished() {
        return endMicros != Long.MAX_VALUE;
    }

    private void finish(@Nullable Message finalResponse) {
        if (!isFinished()) {
            response = finalResponse;
            endMicros = environment.getNowMicros();
            environment.queue().schedule(0, () -> callback.accept(this));
        }
    }

    @Override
    public String toString() {
        return "%s%s %s ends at %d with %s after %s"
                .formatted(session, hasRequestId() ? " with a request ID" : "", call, endMicros, response, copies);
    }

    /** A sequence of frames, of which each follows the failure of the last. */
    private final class Execution {
        private Cause cause;
        private int retryCount;
        private long timestamp = firstTimestamp;

        Execution(Cause cause) {
            this.cause = cause;
            activeExecutionCount++;
        }

        /** Python stops only after an error, and the batches of gocql ignore the cancellation. */
        private boolean isCancelled() {
            return isFinished()
                    && !(kind == DriverKind.PYTHON && isSuccessful())
                    && !(kind == DriverKind.GOCQL && call.form() == Call.Form.BATCH);
        }

        void sendToNextNode() {
            Machine machine = queryPlan.poll();
            if (machine != null) {
                sendTo(machine);
            } else if (--activeExecutionCount == 0) {
                finish(null);
            }
        }

        private void sendTo(Machine machine) {
            if (isCancelled()) {
                return;
            }
            DriverConnection connection = session.findConnection(machine);
            byte[] preparedId = call.form() == Call.Form.TEXT ? null : session.findPreparedId(machine, call.text());
            if (connection == null) {
                sendToNextNode();
            } else if (preparedId == null && call.form() != Call.Form.TEXT) {
                prepareAndSend(connection);
            } else {
                boolean isRepreparedBatch = cause == Cause.COPY_AFTER_UNPREPARED && call.form() == Call.Form.BATCH;
                if (kind == DriverKind.JAVA
                        || kind == DriverKind.GOCQL
                        || (kind == DriverKind.NODE_JS && isRepreparedBatch)) {
                    timestamp = session.createTimestamp();
                }
                long delayMicros =
                        kind == DriverKind.NODE_JS ? 0 : environment.random().nextLogUniform(1, MAX_WRITE_DELAY_MICROS);
                environment.queue().schedule(delayMicros, () -> writeFrame(connection, preparedId));
            }
        }

        private void writeFrame(DriverConnection connection, byte @Nullable [] preparedId) {
            if (connection.isClosed()) {
                sendToNextNode();
                return;
            }
            SentCopy copy = new SentCopy(cause, connection, timestamp, environment.getNowMicros());
            copies.add(copy);
            if (call.isWrite()) {
                session.getCluster().countEvent(cause, 1);
                session.reportWrite(connection);
            }
            DriverConnection.ResponseHandler handler = addFrameTimeout(message -> handleResponse(connection, message));
            connection.sendFrame(call.createMessage(preparedId, timestamp), payload, copy::setStallMicros, message -> {
                if (message != null) {
                    copy.setResponse(message, environment.getNowMicros());
                }
                handler.accept(message);
            });
        }

        private void handleResponse(DriverConnection connection, @Nullable Message message) {
            if (isCancelled()) {
                return;
            }
            if (message != null && message.opcode == ProtocolConstants.Opcode.RESULT) {
                finish(message);
            } else if (message instanceof Unprepared) {
                cause = Cause.COPY_AFTER_UNPREPARED;
                session.evictPreparation(connection.getMachine(), call.text());
                handleUnprepared(connection, message);
            } else if (kind == DriverKind.JAVA
                    && message instanceof com.datastax.oss.protocol.internal.response.Error error
                    && error.code == ProtocolConstants.ErrorCode.IS_BOOTSTRAPPING) {
                // The driver asks no retry policy, and counts no retry.
                cause = Cause.COPY_AFTER_ERROR;
                sendToNextNode();
            } else {
                retryOrFail(connection, message);
            }
        }

        private void handleUnprepared(DriverConnection connection, Message error) {
            if (kind == DriverKind.GOCQL) {
                sendTo(connection.getMachine());
            } else if (call.form() == Call.Form.TEXT) {
                finish(error);
            } else {
                prepareAndSend(connection);
            }
        }

        private void prepareAndSend(DriverConnection connection) {
            connection.prepareStatement(call.text(), addFrameTimeout(message -> {
                if (message instanceof Prepared) {
                    sendTo(connection.getMachine());
                } else if (kind == DriverKind.GOCQL || (kind == DriverKind.PYTHON && message != null)) {
                    finish(message);
                } else {
                    sendToNextNode();
                }
            }));
        }

        private void retryOrFail(DriverConnection connection, @Nullable Message error) {
            RetryPolicy.Decision decision = RetryPolicy.decideRetry(
                    options, isIdempotent(), kind == DriverKind.PYTHON ? totalRetryCount : retryCount, error);
            if (decision == RetryPolicy.Decision.FAIL) {
                finish(error);
                return;
            }
            retryCount++;
            totalRetryCount++;
            cause = error != null
                    ? Cause.COPY_AFTER_ERROR
                    : connection.isClosed() ? Cause.COPY_AFTER_CLOSE : Cause.COPY_AFTER_TIMEOUT;
            if (decision == RetryPolicy.Decision.SAME_NODE) {
                sendTo(connection.getMachine());
            } else {
                sendToNextNode();
            }
        }

        /** Makes {@code handler} run once: with the response, or with null at the timeout of its frame. */
        private DriverConnection.ResponseHandler addFrameTimeout(DriverConnection.ResponseHandler handler) {
            AtomicBoolean isHandled = new AtomicBoolean();
            DriverConnection.ResponseHandler singleHandler = message -> {
                if (!isHandled.getAndSet(true)) {
                    handler.accept(message);
                }
            };
            if (kind.hasTimeoutPerFrame()) {
                environment.queue().schedule(options.timeoutMicros(), () -> singleHandler.accept(null));
            }
            return singleHandler;
        }
    }
}
