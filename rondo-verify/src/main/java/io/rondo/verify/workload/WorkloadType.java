package io.rondo.verify.workload;

/** The workloads that a scenario can combine. */
public enum WorkloadType {
    REGISTER,
    CLAIM,
    DELETION,
    EXPIRY,
    TRANSACTION,
    TRADE,
    DROP;

    /** Creates the workload and its tables. */
    public Workload createWorkload(Keyspace keyspace) {
        return switch (this) {
            case REGISTER -> new RegisterWorkload(keyspace);
            case CLAIM -> new ClaimWorkload(keyspace);
            case DELETION -> new DeletionWorkload(keyspace);
            case EXPIRY -> new ExpiryWorkload(keyspace);
            case TRANSACTION -> new TransactionWorkload(keyspace);
            case TRADE -> new TradeWorkload(keyspace);
            case DROP -> new DropWorkload(keyspace);
        };
    }
}
