package io.rondo.plugin;

import static java.util.Objects.requireNonNull;

import com.datastax.dse.driver.api.core.cql.reactive.ReactiveResultSet;
import com.datastax.dse.driver.internal.core.cql.reactive.DefaultReactiveResultSet;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.session.Request;
import com.datastax.oss.driver.api.core.type.reflect.GenericType;
import com.datastax.oss.driver.internal.core.cql.ResultSets;
import com.datastax.oss.driver.internal.core.session.SessionWrapper;
import io.rondo.plugin.internal.Futures;
import io.rondo.plugin.internal.StatementValues;
import java.time.Duration;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * A session that gives each execution of a write a request ID, and resends the write until its outcome is known. A write
 * returns its result, fails with {@link UnknownOutcomeException}, or fails with an error of the driver and was not applied.
 * A {@code TRUNCATE} and a change of the schema or the roles lose their idempotence. Other requests go to the driver unchanged. Thread-safe.
 */
public final class ExactlyOnceSession extends SessionWrapper implements CqlSession {
    private static final Duration DEFAULT_RESEND_TIMEOUT = Duration.ofSeconds(10);
    private static final String STATUS_QUERY = "SELECT status FROM system.transactions WHERE id = ?";

    private final CqlSession delegate;
    private final Duration resendTimeout;
    private final RequestIdSource requestIdSource;

    private ExactlyOnceSession(CqlSession delegate, Duration resendTimeout) {
        super(delegate);
        this.delegate = delegate;
        this.resendTimeout = resendTimeout;
        requestIdSource = new RequestIdSource(delegate);
        requestIdSource.synchronizeClock();
    }

    /** Wraps {@code session} with a resend timeout of 10 seconds. Closing the result closes {@code session}. */
    public static ExactlyOnceSession wrap(CqlSession session) {
        return wrap(session, DEFAULT_RESEND_TIMEOUT);
    }

    /**
     * Wraps {@code session}, without blocking.
     *
     * @param resendTimeout how long resends may start after the first attempt has failed; zero turns them off
     */
    public static ExactlyOnceSession wrap(CqlSession session, Duration resendTimeout) {
        if (resendTimeout.isNegative()) {
            throw new IllegalArgumentException("resendTimeout must not be negative, but is " + resendTimeout);
        }
        return new ExactlyOnceSession(
                session instanceof ExactlyOnceSession ? ((ExactlyOnceSession) session).delegate : session,
                resendTimeout);
    }

    @Override
    public CqlSession getDelegate() {
        return delegate;
    }

    @Override
    @SuppressWarnings("unchecked") // resultType determines ResultT.
    public <RequestT extends Request, ResultT> @Nullable ResultT execute(
            RequestT request, GenericType<ResultT> resultType) {
        if (request instanceof Statement && Statements.needsRequestId((Statement<?>) request)) {
            Statement<?> statement = (Statement<?>) request;
            if (resultType.equals(Statement.ASYNC)) {
                return (ResultT) startWrite(statement);
            }
            if (resultType.equals(Statement.SYNC)) {
                return (ResultT) ResultSets.newInstance(Futures.awaitResult(() -> startWrite(statement)));
            }
        }
        return delegate.execute(
                request instanceof Statement ? Statements.preventCopies((Statement<?>) request) : request, resultType);
    }

    @Override
    public ReactiveResultSet executeReactive(Statement<?> statement) {
        return Statements.needsRequestId(statement)
                ? new DefaultReactiveResultSet(() -> startWrite(statement))
                : delegate.executeReactive(Statements.preventCopies(statement));
    }

    /**
     * Returns the final status of a write, and aborts it if it has not run.
     *
     * @param transactionId from {@link UnknownOutcomeException#getTransactionId}
     */
    public TransactionStatus getStatus(String transactionId) {
        return Futures.awaitResult(() -> getStatusAsync(transactionId));
    }

    /** The asynchronous form of {@link #getStatus}. */
    public CompletionStage<TransactionStatus> getStatusAsync(String transactionId) {
        return delegate.executeAsync(
                        SimpleStatement.newInstance(STATUS_QUERY, transactionId).setIdempotent(true))
                .thenApply(result -> TransactionStatus.valueOf(
                        requireNonNull(requireNonNull(result.one()).getString(0))));
    }

    private CompletionStage<AsyncResultSet> startWrite(Statement<?> statement) {
        // The driver's error for a closed session would not show that nothing was sent.
        return isClosed()
                ? delegate.executeAsync(statement)
                : new PendingWrite(this, StatementValues.copyValues(statement, delegate), resendTimeout)
                        .start(requestIdSource);
    }
}
