package io.rondo.simulator.cluster;

/** Adds up the CPU time of the running iteration of a {@link TaskLoop}. It is zero between iterations. */
public final class CpuMeter {
    /** The units of work, with their cost on the machine of docs/performance.md. See journal/load-simulator.md. */
    public enum Work {
        ITERATION(12_000),
        CONNECTION_WRITE(8_000),
        MESSAGE_SENT(800),
        MESSAGE_RECEIVED(2_200),
        /** Encoded, decoded or journaled. */
        BYTE(2),
        /** A token that a sent or received message names. */
        LISTED_TOKEN(100),
        /** A token of a received message that the loop replicates. */
        REPLICATED_TOKEN(700),
        PROPOSED_TOKEN(1_500),
        ROW_READ(800),
        ROW_WRITE(900),
        /** Reading a client's frame, and writing its response. */
        CLIENT_FRAME(2_000),
        /** Decoding and binding it. */
        CLIENT_REQUEST(5_000),
        COMMAND_SUBMISSION(1_500),
        COMMAND_DECODING(2_000),
        STATEMENT_EXECUTION(1_000);

        private final long nanos;

        Work(long nanos) {
            this.nanos = nanos;
        }
    }

    private double costFactor;
    private long nanos;

    public void chargeWork(Work work, long count) {
        nanos += work.nanos * count;
    }

    /** Whether work takes time in the running iteration. */
    boolean isRunning() {
        return costFactor > 0;
    }

    long getElapsedMicros() {
        return (long) (nanos * costFactor / 1_000);
    }

    void startIteration(double newCostFactor) {
        costFactor = newCostFactor;
        nanos = Work.ITERATION.nanos;
    }

    /** Returns the duration of the iteration in microseconds. */
    long finishIteration() {
        long elapsedMicros = getElapsedMicros();
        costFactor = 0;
        return elapsedMicros;
    }
}
