package io.rondo.cql.request;

import io.rondo.cql.auth.Grant;
import io.rondo.cql.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A write that has no valid plan, while the {@link ResendLookup} reads its outcome. */
record PlannedLookup(long getSchemaVersion, List<Grant> grants) implements PlannedRequest {
    @Override
    public @Nullable Plan getPlan() {
        return null;
    }

    @Override
    public List<Grant> getRequiredGrants(boolean hasRequestId) {
        return grants;
    }

    @Override
    public ResultMetadata.Cache getMetadataCache() {
        return new ResultMetadata.Cache();
    }

    @Override
    public boolean isWrite() {
        return true;
    }
}
