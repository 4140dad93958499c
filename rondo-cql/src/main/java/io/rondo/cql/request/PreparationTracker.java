package io.rondo.cql.request;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.rondo.cql.driver.DriverTrait;
import java.lang.ref.WeakReference;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Knows which statements a session of Java driver 4 can prepare again after {@code UNPREPARED}. The driver refers only to the text of
 * its last preparation, and weakly, so it may lack that of a statement that it has prepared twice. Thread-safe.
 */
final class PreparationTracker {
    private record Key(String clientId, PreparedStatement.Key statement) {}

    /**
     * The preparations of one statement by one client.
     *
     * @param connection that of the last {@code PREPARE} that answered no {@code UNPREPARED}
     * @param isRepeated whether the application has prepared the statement twice
     * @param awaitedCount the {@code UNPREPARED} errors that no {@code PREPARE} has answered
     * @param requestMicros when the last of those was sent
     * @param confirmedUntilMicros until when the driver is taken to have the text, because it has just answered one
     */
    private record History(
            WeakReference<@Nullable Session> connection,
            boolean isPrepared,
            boolean isRepeated,
            int awaitedCount,
            long requestMicros,
            long confirmedUntilMicros) {
        static final History EMPTY = new History(new WeakReference<>(null), false, false, 0, 0, Long.MIN_VALUE);

        History addRequest(long nowMicros) {
            return new History(
                    connection, isPrepared, isRepeated, countAwaited(nowMicros) + 1, nowMicros, confirmedUntilMicros);
        }

        History addPreparation(Session session, long nowMicros) {
            if (countAwaited(nowMicros) > 0) {
                return new History(
                        connection, true, isRepeated, awaitedCount - 1, requestMicros, nowMicros + CONFIRMATION_MICROS);
            }
            // After a reconnection, the driver prepares its statements again by itself.
            Session previous = connection.get();
            return new History(
                    new WeakReference<>(session),
                    true,
                    isRepeated || (previous != null && !previous.isClosed()),
                    0,
                    0,
                    Long.MIN_VALUE);
        }

        private int countAwaited(long nowMicros) {
            return nowMicros - requestMicros > Session.PREPARATION_TIMEOUT_MICROS ? 0 : awaitedCount;
        }
    }

    /** Covers the execution that follows a preparation. */
    private static final long CONFIRMATION_MICROS = 250_000;

    private static final int MAX_HISTORY_COUNT = 50_000;

    private final Cache<Key, History> histories = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_HISTORY_COUNT)
            .build();

    boolean canPrepareAgain(Session session, byte[] id, long nowMicros) {
        if (!isTracked(session)) {
            return true;
        }
        History history = histories.getIfPresent(new Key(session.getDriver().clientId(), PreparedStatement.Key.of(id)));
        return history != null
                && history.isPrepared()
                && (!history.isRepeated() || nowMicros < history.confirmedUntilMicros());
    }

    void recordUnprepared(Session session, byte @Nullable [] id, long nowMicros) {
        if (id != null && id.length >= PreparedStatement.Key.BYTE_COUNT) {
            updateHistory(session, PreparedStatement.Key.of(id), history -> history.addRequest(nowMicros));
        }
    }

    void recordPreparation(Session session, PreparedStatement statement, long nowMicros) {
        updateHistory(session, statement.getKey(), history -> history.addPreparation(session, nowMicros));
    }

    private void updateHistory(Session session, PreparedStatement.Key statement, UnaryOperator<History> update) {
        if (isTracked(session)) {
            histories
                    .asMap()
                    .compute(
                            new Key(session.getDriver().clientId(), statement),
                            (_, history) -> update.apply(history == null ? History.EMPTY : history));
        }
    }

    private static boolean isTracked(Session session) {
        return session.getDriver().has(DriverTrait.FORGETS_PREPARED_TEXT);
    }
}
