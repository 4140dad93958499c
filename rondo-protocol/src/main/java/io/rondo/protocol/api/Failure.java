package io.rondo.protocol.api;

import java.util.Locale;

/** Why a request has no result. After any failure but {@link #TIMEOUT}, the request was certainly not applied. */
public enum Failure {
    /** A write may have been applied, or may be applied later. */
    TIMEOUT("the deadline has passed"),
    /** {@link Command#getSchemaVersion} is below the schema fence. */
    STALE_SCHEMA("a table of the request has changed"),
    UNAVAILABLE("no majority of replicas is reachable"),

    // The engine's reasons for an overload.
    TOO_MANY_REQUESTS("an event loop has max_requests unanswered requests"),
    REPLICAS_BUSY("the replicas receive more requests than they can process"),
    CONTENTION("too many writes wait for the same partitions"),
    PARTITION_BLOCKED("a partition waits for a transaction that cannot finish"),
    LARGE_WRITES("too many large writes are in flight"),
    DISK_BACKLOG("the disk is behind the writes"),
    DISK_FULL("the disk of a replica is almost full; delete data or add disk space"),
    TRANSACTION_MEMORY("the memory for transactions is full"),
    CLOCK_UNCONFIRMED("no majority has confirmed the cluster time"),
    CLOCK_UNSETTLED("no TTL can start until cluster time is settled after an outage; see 'rondo admin status'"),
    PAUSED("writes are suspended after a pause of the process, or for a backup"),

    // The reasons of the layers above it.
    EVENT_LOOP_BACKLOG("an event loop receives more requests than it can process"),
    REQUEST_MEMORY("the memory for large requests is full"),
    RESULT_MEMORY("the memory for large results is full; use paging, or fewer reads at a time"),
    EXPENSIVE_REQUESTS("too many expensive requests are queued"),
    SLOW_UPLOAD("a large request did not arrive in time"),
    SLOW_SIZE_CHECK("the size of the rows of the request could not be read in time"),
    METADATA_CONTENTION("too many changes of the schema or the roles compete"),
    PASSWORD_CHECKS("too many password checks are queued"),
    MIGRATION_SOURCE("its rows could not be copied from the source in time; see 'rondo migrate status'");

    private final String description;

    Failure(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }

    /** The name in error messages and metrics. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean isOverload() {
        return compareTo(TOO_MANY_REQUESTS) >= 0;
    }
}
