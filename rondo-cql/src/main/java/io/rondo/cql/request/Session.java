package io.rondo.cql.request;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.Message;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.auth.Identity;
import io.rondo.cql.priority.CostPredictor;
import io.rondo.cql.priority.LowPriorityScheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The state of one client connection that statements depend on. Thread-safe. */
public final class Session {
    /** Receives the one response to each request, on any thread. A {@link RowsMessage} is valid only during the call. */
    public interface Responder {
        void respond(int streamId, Message response, List<String> warnings);

        /** Runs {@code task} once the responses that this thread has passed are encoded. */
        void runAfterResponses(Runnable task);
    }

    private static final int MAX_PREPARED_VERSION_COUNT = 4096;

    private final Responder responder;
    private final Map<PreparedStatement.Key, Long> preparedVersions = new ConcurrentHashMap<>();
    private final LowPriorityScheduler.Flow dataFlow = new LowPriorityScheduler.Flow();
    private final LowPriorityScheduler.Flow metadataFlow = new LowPriorityScheduler.Flow();
    private final CostPredictor costPredictor = new CostPredictor();
    private volatile @Nullable String keyspace;
    private volatile @Nullable Identity identity;
    private volatile boolean isClosed;

    public Session(Responder responder) {
        this.responder = responder;
    }

    public void markClosed() {
        isClosed = true;
    }

    boolean isClosed() {
        return isClosed;
    }

    public boolean isLoggedIn() {
        return identity != null;
    }

    /** The logged-in role, under the newest roles that the node knows. */
    Identity getIdentity(AccessControl accessControl) {
        Identity known = requireNonNull(identity);
        Identity current = accessControl.getCurrent(known);
        if (current != known) {
            identity = current;
        }
        return current;
    }

    void setIdentity(Identity identity) {
        this.identity = identity;
    }

    /** The version of the schema under which this connection last prepared {@code statement}, or -1. */
    long getPreparedVersion(PreparedStatement statement) {
        return preparedVersions.isEmpty() ? -1 : preparedVersions.getOrDefault(statement.getKey(), -1L);
    }

    void recordPreparation(PreparedStatement statement) {
        if (statement.getPlanned().mayHaveChangedResultColumns() || statement.hasRetypedColumn()) {
            if (preparedVersions.size() >= MAX_PREPARED_VERSION_COUNT) {
                preparedVersions.clear();
            }
            preparedVersions.put(statement.getKey(), statement.getPlanned().getSchemaVersion());
        }
    }

    LowPriorityScheduler.Flow getFlow(JobKind kind) {
        return kind == JobKind.METADATA ? metadataFlow : dataFlow;
    }

    /** The predictor for batches, and for statements whose plan is not kept. */
    CostPredictor getCostPredictor() {
        return costPredictor;
    }

    Responder getResponder() {
        return responder;
    }

    @Nullable
    String getKeyspace() {
        return keyspace;
    }

    void setKeyspace(String keyspace) {
        this.keyspace = keyspace;
    }
}
