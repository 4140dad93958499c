package io.rondo.cql.plan;

import io.rondo.cql.CqlException;
import io.rondo.protocol.api.Command;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.ring.Ranges;
import org.jspecify.annotations.Nullable;

/** One run of a {@link Plan}: its values, its collaborators and the receiver of its outcome. */
public interface Execution {
    /** The value of a marker that the client left unset. Compare by identity. */
    @SuppressWarnings("MutablePublicArray") // It has no elements.
    byte[] UNSET = new byte[0];

    /** One serialized value, null or {@link #UNSET} for each variable of the plan. Not yet validated against its type. */
    byte[] @Nullable [] getValues();

    /** The version of the schema from which the plan was made, or {@link Command#ANY_SCHEMA_VERSION}. */
    long getSchemaVersion();

    Caller getCaller();

    ClusterMetadata getCluster();

    CostMeter getCostMeter();

    MemoryMeter getMemoryMeter();

    Database getDatabase();

    /** Makes {@code interceptor} submit all further commands of {@link #getDatabase}. Only a client's request writes to indexed tables. */
    default void setWriteInterceptor(WriteInterceptor interceptor) {
        throw new UnsupportedOperationException("This execution cannot write to a table with an index");
    }

    /** The ranges of {@link #getDatabase}. */
    Ranges getRanges();

    Clock getClock();

    void complete(Result result);

    void fail(CqlException error);
}
