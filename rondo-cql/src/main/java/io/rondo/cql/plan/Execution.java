package io.rondo.cql.plan;

import io.rondo.cql.CqlException;
import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.type.ColumnSpec;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.FeatureLevel;
import io.rondo.protocol.ring.Ranges;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One run of a {@link Plan}: its inputs, its environment and the receiver of its answer. */
public interface Execution {
    /** The value of a marker that the client left unset. Compare by identity. */
    @SuppressWarnings("MutablePublicArray") // It has no elements.
    byte[] UNSET = new byte[0];

    /** One serialized value, null or {@link #UNSET} for each variable of the plan. Not yet validated against its type. */
    byte[] @Nullable [] getValues();

    /** The maximum number of rows in the result; {@code Integer.MAX_VALUE} if the client does not page. */
    int getPageSize();

    /** The columns by which the client decodes rows, whatever a result describes. Empty if it reads that description. */
    default List<ColumnSpec> getPreparedColumns() {
        return List.of();
    }

    /** Untrusted bytes that claim to be the {@link Result.Rows#pagingState} of the previous page. */
    byte @Nullable [] getPagingState();

    /** The unvalidated custom payload {@code request-id}. */
    byte @Nullable [] getRequestId();

    /** {@link RequestMode#EXPLICIT} if there is no {@link #getRequestId}. */
    default RequestMode getRequestMode() {
        return RequestMode.EXPLICIT;
    }

    /** Null if clients need not log in. */
    default @Nullable Requester findRequester() {
        return null;
    }

    /** Throws unless {@code tokens} include the one at which the client will query the status, if it has named one. */
    default void checkStatusToken(long[] tokens) {}

    /** Null if nothing identifies the copies that a driver sends of this write. */
    default @Nullable CopyProtection findCopyProtection() {
        return null;
    }

    /** Whether the driver, at its defaults, also resends writes that are not marked as idempotent. */
    default boolean resendsAnyWrite() {
        return false;
    }

    /** The version of the schema from which the plan was made. */
    default long getSchemaVersion() {
        return Command.ANY_SCHEMA_VERSION;
    }

    default FeatureLevel getFeatureLevel() {
        return FeatureLevel.LATEST;
    }

    /** That of the schema from which the plan was made, or of a later one. */
    default InheritedHorizon getInheritedHorizon() {
        return InheritedHorizon.NONE;
    }

    /** The newest schema that the node knows. */
    default Schema getSchema() {
        return Schema.EMPTY;
    }

    /** Whether every majority of every range stores the schema fence {@code version}, so that no statement can use an older table. */
    default CompletableFuture<Boolean> checkSchemaCoverage(long version) {
        return CompletableFuture.completedFuture(false);
    }

    /** Runs {@code fetch} once this execution may hold {@code byteCount} bytes of stored rows, or fails it as overloaded. */
    default void reserveReadBytes(long byteCount, Runnable fetch) {
        fetch.run();
    }

    /** Whether this execution may keep {@code byteCount} bytes of rows that it has fetched without a reservation. */
    default boolean tryReserveReadBytes(long byteCount) {
        return true;
    }

    /** Counts heap that this execution holds until its answer, or throws a {@link CqlException} if the node cannot spare it. Thread-safe. */
    default void addWorkingBytes(long byteCount) {}

    /** Records that another limit covers {@code byteCount} bytes of stored rows, and their copies. */
    default void recordRowReservation(long byteCount) {}

    /** Counts the estimated CPU time of expressions and filters, or throws a {@link CqlException} if they must not continue. */
    default void addComputation(long costNanos) {}

    /**
     * Whether this execution must start {@linkplain #runAtLowPriority at low priority}.
     *
     * @param token its first token
     * @param knownNanos the part of its cost that does not depend on stored rows
     */
    default boolean predictExpensive(long token, long knownNanos) {
        return false;
    }

    /** Announces a call of the database, with the part of its cost that does not depend on stored rows. */
    default void expectCost(long knownNanos) {}

    /** Counts the rest of the cost of that call. Returns whether this execution must continue at low priority. */
    default boolean addCost(long costNanos) {
        return false;
    }

    /** Runs {@code step} off the event loops. The first call may instead fail this execution as overloaded. */
    default void runAtLowPriority(Runnable step) {
        step.run();
    }

    /** Whether the client has disconnected. */
    default boolean isCancelled() {
        return false;
    }

    Database getDatabase();

    /** The ranges of {@link #getDatabase}. */
    Ranges getRanges();

    Clock getClock();

    void complete(Result result);

    void fail(CqlException error);
}
