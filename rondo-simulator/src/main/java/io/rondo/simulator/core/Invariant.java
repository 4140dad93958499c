package io.rondo.simulator.core;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** The promises that a run checks. */
public enum Invariant {
    /** A transaction has at most one decision. */
    AGREEMENT,
    /** Every dependency set of a commit covers each conflicting transaction that commits below it. */
    VISIBILITY,
    /** A token's transactions execute and apply in timestamp order, without gaps. */
    ORDER,
    /** Nothing commits, or remains unexecuted, below a bound up to which a replica is complete. */
    COMPLETENESS,
    /** No replica holds a part of an outcome without the whole before a majority of every shard has synced that. */
    REPLICATION,
    /** A vote, promise, acceptance, stored outcome, fence, notice or completeness is synced before it is sent. */
    DURABILITY,
    /** No reply of a node contradicts or omits an earlier one, even after a restart. */
    PROMISES,
    /** Votes, dependencies and the lists of barriers and notices cover every transaction that their sender has acknowledged. */
    WITNESSES,
    /** Every commit, invalidation and barrier result rests on the durable replies of a quorum. */
    QUORUMS,
    /** A majority is durably complete up to every watermark and "no record". Any other frontier is a commit. */
    WATERMARKS,
    /** A restart notice disowns exactly the lost votes, and a majority holds it before its engine votes. */
    NOTICES,
    /** Rows equal the serial order at their label, and a complete replica has the rows below its bound. */
    ROW_LABELS,
    /** No node starts on an old disk that its marker or a replica's journal reveals, and none rejects a current disk. */
    ROLLBACK,
    /** Every execution of a transaction has the same writes and results. */
    EQUAL_EXECUTIONS,
    /** One serial order that respects real time explains every answer that a client received. */
    STRICT_SERIALIZABILITY,
    /** The timestamps in the result of a read bound those of later requests. */
    READ_TIMESTAMPS,
    /** Cluster time advances no faster than real time and does not go back, whatever the wall clocks show. */
    CLUSTER_TIME,
    /** A command executes in at most one transaction, and in none if its client received a definite failure. */
    AT_MOST_ONCE,
    /** A request with an ID is applied at most once, and to all its partitions or none, however often it is sent. */
    EXACTLY_ONCE,
    /** All answers about a request ID agree with each other and with the rows, and a reported status stays known. */
    FINAL_STATUS,
    /** No copy that a driver sends of an acknowledged write undoes a later one. */
    NO_LATE_COPY,
    /** A counter update, an append or a conditional write is applied at most once, however often its driver sends it. */
    SINGLE_APPLICATION,
    /** A conditional write that was applied is not reported as lost. */
    CAS_RESULT,
    /** A query by index returns exactly the rows that have its value, and no unique value has two rows. */
    INDEX,
    /** A table has each row of its source until a client changes it, and no import undoes that. */
    MIGRATION,
    /** Without a fault, no valid request of a driver fails. */
    NO_ERROR_WITHOUT_FAULT,
    /** A cell is present until its TTL has passed, disappears soon afterwards, and never returns. */
    EXPIRY,
    /** Once all clocks are right, a request with a new ID is applied. */
    VALID_REQUEST,
    /** Every request has exactly one callback, unless its node crashes first. */
    SINGLE_CALLBACK,
    /** Requests succeed and ring changes finish while a majority of every range is healthy. */
    PROGRESS,
    /** No scrub finds a difference. After healing, the replicas and no other nodes have the rows of the serial order. */
    CONVERGENCE,
    /** The archived intervals join, and hold exactly the committed writes in order. A base copy with them is the serial order at every timestamp. */
    ARCHIVE,
    /** No ring change leaves a range with fewer replicas than the replication factor. */
    REPLICATION_FACTOR,
    /** After healing, the engines stop sending messages. */
    QUIESCENCE,
    /** After healing, memory holds no transaction and the journal is within its configured size. */
    BOUNDED_RESOURCES,
    /** Production code throws no exception and keeps the contracts of its host. */
    NO_INTERNAL_ERROR;

    @FormatMethod
    public Violation createViolation(String format, @Nullable Object... arguments) {
        return new Violation(this, String.format(format, arguments), null);
    }

    @FormatMethod
    public void require(boolean condition, String format, @Nullable Object... arguments) {
        if (!condition) {
            throw createViolation(format, arguments);
        }
    }
}
