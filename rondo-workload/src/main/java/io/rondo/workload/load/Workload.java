package io.rondo.workload.load;

import io.rondo.workload.check.Violations;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** A schema, a stream of operations and the checks of their answers. An instance serves one run. */
public interface Workload {
    String getName();

    /** Returns whether the server refuses this workload's writes unless they have request IDs. */
    default boolean needsRequestIds() {
        return false;
    }

    /** Creates the schema and loads the data. */
    void setUp(Cluster cluster);

    /**
     * Returns the operations for one connection. The supplier and {@code random} belong to one thread. Handlers of
     * different connections run concurrently.
     */
    Supplier<Operation> newOperationSource(Connection connection, SplittableRandom random);

    /** Compares the stored data with the acknowledged writes, after the last operation has completed. */
    void checkFinalState(Cluster cluster);

    Violations getViolations();
}
