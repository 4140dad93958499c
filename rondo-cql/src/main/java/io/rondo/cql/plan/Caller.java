package io.rondo.cql.plan;

import io.rondo.cql.type.ColumnSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The client of an {@link Execution}, and the options of its request. */
public interface Caller {
    /** The maximum number of rows in the result; {@code Integer.MAX_VALUE} if the client does not page. */
    int getPageSize();

    /** Untrusted bytes that claim to be the {@link Result.Rows#pagingState} of the previous page. */
    byte @Nullable [] getPagingState();

    /** The columns by which the client decodes rows, whatever a result describes. Empty if it reads that description. */
    List<ColumnSpec> getPreparedColumns();

    /** The unvalidated custom payload {@code request-id}. */
    byte @Nullable [] getRequestId();

    /** {@link RequestMode#EXPLICIT} if there is no {@link #getRequestId}. */
    RequestMode getRequestMode();

    /** Null if clients need not log in. */
    @Nullable
    Requester findRequester();

    /** Throws unless {@code tokens} include the one at which the client will query the status, if it has named one. */
    void checkStatusToken(long[] tokens);

    /** Registers this write with the resend protection. Null if nothing identifies the copies that a driver sends of it. */
    @Nullable
    CopyProtection findCopyProtection();

    /** Whether the driver, at its defaults, also resends writes that are not marked as idempotent. */
    boolean resendsAnyWrite();

    /** Tells the statistics that the request uses the partition of the row with {@code key}. */
    default void recordRowKey(byte[] key) {}

    /** Whether the client has disconnected, or an operator has killed its read. */
    boolean isCancelled();
}
