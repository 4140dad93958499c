package io.rondo.verify.workload;

/** The workloads that a scenario can combine. */
public enum WorkloadType {
    REGISTER(RegisterWorkload::new),
    CLAIM(ClaimWorkload::new),
    DELETION(DeletionWorkload::new),
    TRANSACTION(TransactionWorkload::new),
    TRADE(TradeWorkload::new),
    DROP(DropWorkload::new);

    private final Function<Keyspace, Workload> factory;

    WorkloadType(Function<Keyspace, Workload> factory) {
        this.factory = factory;
    }

    /** Creates the workload and its tables. */
    public Workload createWorkload(Keyspace keyspace) {
        return factory.apply(keyspace);
    }
}
