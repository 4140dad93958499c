package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.response.error.Unprepared;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import io.rondo.cql.plan.StampedFrame;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.protocol.api.WriteOrigin;
import org.jspecify.annotations.Nullable;

/** Derives the {@link WriteStamp} of a request, and tells the {@link ResponseTracker} while it is unanswered. */
final class RequestStamper {
    private final Environment environment;
    private final Request request;
    private final long timestamp;
    private @Nullable WriteOrigin pendingOrigin;
    private long hash;
    private boolean isRetry;
    private boolean isMetadataStatement;
    private boolean startsJavaSchemaRefresh;

    RequestStamper(Environment environment, Request request) {
        this.environment = environment;
        this.request = request;
        timestamp = switch (request.getMessage()) {
            case StatementMessage statement -> statement.timestamp;
            case BatchMessage batch ->
                request.getSession().getUnpreparedBatches().takeFirstTimestamp(batch);
            default -> StatementMessage.NO_TIMESTAMP;
        };
        if (timestamp != StatementMessage.NO_TIMESTAMP
                && request.getSession().getDriver().isGocql()) {
            request.getSession()
                    .getFrameDelays()
                    .recordFrame(timestamp, environment.clock().getMonotonicMicros());
        }
    }

    @Nullable
    StampedFrame stampFrame(long refusedTimestamp, byte @Nullable [] preparedId) {
        Session session = request.getSession();
        WriteOrigin origin = environment.cluster().createWriteOrigin(session.getConnectionId(), timestamp);
        WriteStamp stamp = session.getDriver()
                .findStamp(request.getMessage(), request.getKeyspace(), origin, refusedTimestamp, preparedId != null);
        if (stamp == null) {
            return null;
        }
        if (pendingOrigin == null) {
            pendingOrigin = origin;
            isRetry = session.getExpectedRetries().isExpected(stamp.hash(), environment.clock());
            hash = stamp.hash();
            environment.responseTracker().addPendingWrite(origin);
        }
        return new StampedRequest(environment, request, stamp, preparedId, isRetry);
    }

    void markMetadataStatement() {
        isMetadataStatement = true;
    }

    void recordFlush() {
        if (pendingOrigin != null) {
            if (isMetadataStatement) {
                environment.responseTracker().recordMetadataResponse(pendingOrigin, startsJavaSchemaRefresh);
            }
            environment.responseTracker().removePendingWrite(pendingOrigin);
        }
    }

    void recordResponse(Message response) {
        Session session = request.getSession();
        boolean isUnprepared = response instanceof Unprepared;
        startsJavaSchemaRefresh =
                response instanceof SchemaChange && session.getDriver().isJava();
        if (isRetry) {
            session.getExpectedRetries().removeRetry(hash);
        }
        if (isUnprepared) {
            long nowMicros = environment.clock().getMonotonicMicros();
            Driver.getEntries(request.getMessage())
                    .forEach(
                            entry -> environment.preparationTracker().recordUnprepared(session, entry.id(), nowMicros));
        }
        if (isUnprepared && session.getDriver().isNodeJs() && request.getMessage() instanceof BatchMessage batch) {
            session.getUnpreparedBatches().addBatch(batch, timestamp);
        }
    }
}
