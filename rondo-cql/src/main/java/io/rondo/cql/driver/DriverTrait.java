package io.rondo.cql.driver;

/** A behavior in which drivers differ, at their default settings. {@link DriverFamily} says which driver has which. */
public enum DriverTrait {
    /** Copies of a request can have equal timestamps, and separate requests of one process have different ones. */
    KEEPS_TIMESTAMP,
    /** Copies of any request can have different timestamps. */
    RENEWS_TIMESTAMP,
    /** A batch gets a new timestamp after {@code UNPREPARED}. */
    RENEWS_BATCH_TIMESTAMP,
    /** After a closed connection, it resends a write with a new timestamp. Its query builder marks writes for that. */
    RESENDS_WITH_NEW_TIMESTAMP,
    /** After a closed connection, it also resends writes that are not marked as idempotent. */
    RESENDS_ANY_WRITE,
    /** It encodes the values again for each copy, with the entries of a map in any order. */
    REORDERS_COLLECTIONS,
    /** It takes the lowest free stream ID, so it soon reuses that of a response which it has received. */
    REUSES_STREAM_IDS,
    /** It retries a speculative execution even after another one has completed the request. */
    RETRIES_ABANDONED_REQUEST,
    /** {@link #RETRIES_ABANDONED_REQUEST}, for batches only. */
    RETRIES_ABANDONED_BATCH,
    /** {@code UNPREPARED} is the only error that it retries, and it does so even for a statement that is not prepared. */
    RETRIES_ONLY_UNPREPARED,
    /** It may retry no kind of timeout. */
    IGNORES_TIMEOUTS,
    /** It retries a first attempt after a {@code WriteTimeout} of type {@code BATCH_LOG}, whether that is idempotent or not. */
    RETRIES_BATCH_LOG_TIMEOUT,
    /** After {@code IsBootstrapping} it tries the next node, and its retry policy still takes that for a first attempt. */
    COUNTS_NO_RETRY_AFTER_BOOTSTRAPPING,
    /** It retries {@code Unavailable} once for all pages of a read together, and {@code IsBootstrapping} on every node. */
    COUNTS_RETRIES_ACROSS_PAGES,
    /** It abandons a request after 2 s, where others wait for 10 s or more. */
    HAS_SHORT_TIMEOUT,
    /** It prefers the replica with fewer requests in flight, so prompt refusals attract it. */
    PREFERS_IDLE_REPLICA,

    /** It refers weakly to the text of its last preparation, and so may lack that of a statement that was prepared twice. */
    FORGETS_PREPARED_TEXT,
    /** Its {@code PREPARE} needs a permit of its throttler, while the request that waits for it keeps its own. */
    THROTTLES_PREPARATIONS,
    /** It prepares only for an execution, on each node, and accepts a new ID. Other threads may still use the old metadata. */
    PREPARES_ON_DEMAND,
    /** It fails a request if the preparation after {@code UNPREPARED} returns another ID, and keeps the variables of its own ID. */
    REQUIRES_SAME_PREPARED_ID,
    /** It keeps its ID after {@code UNPREPARED}, but takes the new metadata. It ignores that of a preparation in the background. */
    REFRESHES_METADATA_AFTER_UNPREPARED,
    /** It encodes exactly the fields of a user-defined type that its metadata has, and drops others silently. */
    BINDS_FIELDS_BY_NAME,
    /** If it has asked to skip the metadata, it decodes rows by the prepared columns, whatever a result describes. */
    DECODES_BY_PREPARED_COLUMNS,
    /** It throws {@code IllegalStateException} if a {@code PREPARE} gets {@code Unavailable} or a timeout. */
    FAILS_ON_UNAVAILABLE_PREPARE,

    /** It reads the tokens of existing nodes only when its control connection, which carries no other requests, reconnects. */
    IGNORES_TOKEN_CHANGES,
    /** It completes a schema change only after a schema refresh, and takes the response to a copy until then. */
    AWAITS_SCHEMA_REFRESH
}
