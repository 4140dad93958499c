package io.rondo.cql.plan;

import io.rondo.cql.type.ColumnSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The node itself as the caller of a statement. It has no role, and sends no copies. */
public record InternalCaller(int getPageSize, byte @Nullable [] getPagingState, byte @Nullable [] getRequestId)
        implements Caller {
    @Override
    public List<ColumnSpec> getPreparedColumns() {
        return List.of();
    }

    @Override
    public RequestMode getRequestMode() {
        return RequestMode.EXPLICIT;
    }

    @Override
    public @Nullable Requester findRequester() {
        return null;
    }

    @Override
    public void checkStatusToken(long[] tokens) {}

    @Override
    public @Nullable CopyProtection findCopyProtection() {
        return null;
    }

    @Override
    public boolean resendsAnyWrite() {
        return false;
    }

    @Override
    public boolean isCancelled() {
        return false;
    }
}
