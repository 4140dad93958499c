package io.rondo.workload.load;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A schema, a stream of operations and the checks of their answers. An instance serves one run. */
public interface Workload {
    String getName();

    /** Returns whether the server refuses this workload's writes unless they have request IDs. */
    default boolean needsRequestIds() {
        return false;
    }

    /** Returns the number of closed-loop clients to use if the user names none. */
    default int getDefaultConcurrency() {
        return 256;
    }

    /** Creates the schema and loads the data. */
    void setUp(Cluster cluster);

    /**
     * Returns the operations for one connection. The supplier is called from one thread, and returns null when the
     * workload has no more operations. Handlers of different connections run concurrently.
     */
    Supplier<@Nullable Operation> newOperationSource(Connection connection);

    /** Compares the stored data with the acknowledged writes, after the last operation has completed. */
    void checkFinalState(Cluster cluster);

    Violations getViolations();
}
