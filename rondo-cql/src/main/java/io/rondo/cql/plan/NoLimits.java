package io.rondo.cql.plan;

/** The meters of a node's own statements, which are small and run on the calling thread. */
public enum NoLimits implements CostMeter, MemoryMeter {
    INSTANCE;

    @Override
    public boolean predictExpensive(long token, long knownNanos) {
        return false;
    }

    @Override
    public void expectCost(long knownNanos) {}

    @Override
    public boolean addCost(long costNanos) {
        return false;
    }

    @Override
    public void addComputation(long costNanos) {}

    @Override
    public void runAtLowPriority(Runnable step) {
        step.run();
    }

    @Override
    public void reserveReadBytes(long byteCount, Runnable fetch) {
        fetch.run();
    }

    @Override
    public boolean tryReserveReadBytes(long byteCount) {
        return true;
    }

    @Override
    public void recordRowReservation(long byteCount) {}

    @Override
    public void addWorkingBytes(long byteCount) {}
}
