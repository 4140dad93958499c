package io.rondo.verify.workload;

import java.util.List;
import java.util.random.RandomGenerator;

/** A source of calls. One thread creates them; their parsers run on any thread. */
public interface Workload {
    /** Writes that must be applied before any other call. */
    default List<Call> createSetupCalls() {
        return List.of();
    }

    /** The next calls, to be sent at the same time. */
    List<Call> createCalls(RandomGenerator random);

    /** Reads of everything that the workload may have written. */
    List<Call> createFinalReads();
}
