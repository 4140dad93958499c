package io.rondo.verify.workload;

import java.time.Duration;

/** The workloads that a scenario can combine. */
public enum WorkloadType {
    REGISTER,
    /** Registers whose plain writes have no request ID, and are resent by the driver. */
    RESEND,
    CLAIM,
    DELETION,
    EXPIRY,
    /** Rows that must outlive the run. */
    LONG_EXPIRY,
    /** Rows that fill table files, and that compactions then remove. */
    LARGE_EXPIRY,
    TRANSACTION,
    TRADE,
    /** Trades in tables that are being migrated. It excludes {@link #TRADE}. */
    MIGRATION,
    LEDGER,
    DROP,
    /** One drop that begins before the first fault. No anchor protects a row from its first purchases. */
    LASTING_DROP,
    INDEX,
    UNIQUE;

    /** Creates the workload and its tables. */
    public Workload createWorkload(Keyspace keyspace) {
        return switch (this) {
            case REGISTER, RESEND -> new RegisterWorkload(keyspace, this == RESEND);
            case CLAIM -> new ClaimWorkload(keyspace);
            case DELETION -> new DeletionWorkload(keyspace);
            case EXPIRY -> new ExpiryWorkload(keyspace, Duration.ofSeconds(1), 0);
            case LARGE_EXPIRY -> new ExpiryWorkload(keyspace, Duration.ofSeconds(4), 50_000);
            case LONG_EXPIRY -> new ExpiryWorkload(keyspace, Duration.ofDays(1), 0);
            case TRANSACTION -> new TransactionWorkload(keyspace);
            case TRADE, MIGRATION -> new TradeWorkload(keyspace, this == MIGRATION);
            case LEDGER -> new LedgerWorkload(keyspace);
            case DROP, LASTING_DROP -> new DropWorkload(keyspace, this == LASTING_DROP);
            case INDEX -> new IndexWorkload(keyspace);
            case UNIQUE -> new UniqueWorkload(keyspace);
        };
    }
}
