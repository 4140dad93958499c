package io.rondo.simulator.claim;

import io.rondo.protocol.row.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One incarnation of an engine, as seen from outside. */
public interface Replica {
    int getNodeId();

    int getIncarnation();

    int getLoopIndex();

    /** The journal position after the last appended record. */
    long getEndPosition();

    long getSyncedPosition();

    /** The stored rows of {@code token}, or null if some are damaged or they are not simulated. */
    @Nullable
    List<Row> findRows(long token);
}
