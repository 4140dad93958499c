package io.rondo.cql.driver;

import static io.rondo.cql.driver.DriverTrait.AWAITS_SCHEMA_REFRESH;
import static io.rondo.cql.driver.DriverTrait.BINDS_FIELDS_BY_NAME;
import static io.rondo.cql.driver.DriverTrait.COUNTS_NO_RETRY_AFTER_BOOTSTRAPPING;
import static io.rondo.cql.driver.DriverTrait.COUNTS_RETRIES_ACROSS_PAGES;
import static io.rondo.cql.driver.DriverTrait.DECODES_BY_PREPARED_COLUMNS;
import static io.rondo.cql.driver.DriverTrait.FAILS_ON_UNAVAILABLE_PREPARE;
import static io.rondo.cql.driver.DriverTrait.FORGETS_PREPARED_TEXT;
import static io.rondo.cql.driver.DriverTrait.HAS_SHORT_TIMEOUT;
import static io.rondo.cql.driver.DriverTrait.IGNORES_TIMEOUTS;
import static io.rondo.cql.driver.DriverTrait.IGNORES_TOKEN_CHANGES;
import static io.rondo.cql.driver.DriverTrait.KEEPS_TIMESTAMP;
import static io.rondo.cql.driver.DriverTrait.PREFERS_IDLE_REPLICA;
import static io.rondo.cql.driver.DriverTrait.PREPARES_ON_DEMAND;
import static io.rondo.cql.driver.DriverTrait.REFRESHES_METADATA_AFTER_UNPREPARED;
import static io.rondo.cql.driver.DriverTrait.RENEWS_BATCH_TIMESTAMP;
import static io.rondo.cql.driver.DriverTrait.RENEWS_TIMESTAMP;
import static io.rondo.cql.driver.DriverTrait.REORDERS_COLLECTIONS;
import static io.rondo.cql.driver.DriverTrait.REQUIRES_SAME_PREPARED_ID;
import static io.rondo.cql.driver.DriverTrait.RESENDS_ANY_WRITE;
import static io.rondo.cql.driver.DriverTrait.RESENDS_WITH_NEW_TIMESTAMP;
import static io.rondo.cql.driver.DriverTrait.RETRIES_ABANDONED_BATCH;
import static io.rondo.cql.driver.DriverTrait.RETRIES_ABANDONED_REQUEST;
import static io.rondo.cql.driver.DriverTrait.RETRIES_BATCH_LOG_TIMEOUT;
import static io.rondo.cql.driver.DriverTrait.RETRIES_ONLY_UNPREPARED;
import static io.rondo.cql.driver.DriverTrait.REUSES_STREAM_IDS;
import static io.rondo.cql.driver.DriverTrait.THROTTLES_PREPARATIONS;

import java.util.Arrays;
import java.util.Locale;

/** The table of drivers. No other code tests a driver's name. */
public enum DriverFamily {
    JAVA(
            RENEWS_TIMESTAMP,
            RESENDS_WITH_NEW_TIMESTAMP,
            REUSES_STREAM_IDS,
            COUNTS_NO_RETRY_AFTER_BOOTSTRAPPING,
            HAS_SHORT_TIMEOUT,
            PREFERS_IDLE_REPLICA,
            FORGETS_PREPARED_TEXT,
            THROTTLES_PREPARATIONS,
            REQUIRES_SAME_PREPARED_ID,
            FAILS_ON_UNAVAILABLE_PREPARE,
            IGNORES_TOKEN_CHANGES,
            AWAITS_SCHEMA_REFRESH),
    JAVA_3(
            KEEPS_TIMESTAMP,
            HAS_SHORT_TIMEOUT,
            PREFERS_IDLE_REPLICA,
            REQUIRES_SAME_PREPARED_ID,
            FAILS_ON_UNAVAILABLE_PREPARE,
            IGNORES_TOKEN_CHANGES,
            AWAITS_SCHEMA_REFRESH),
    PYTHON(
            KEEPS_TIMESTAMP,
            RESENDS_ANY_WRITE,
            RETRIES_ABANDONED_REQUEST,
            RETRIES_BATCH_LOG_TIMEOUT,
            COUNTS_RETRIES_ACROSS_PAGES,
            REQUIRES_SAME_PREPARED_ID,
            BINDS_FIELDS_BY_NAME),
    NODE_JS(KEEPS_TIMESTAMP, RENEWS_BATCH_TIMESTAMP, REFRESHES_METADATA_AFTER_UNPREPARED, BINDS_FIELDS_BY_NAME),
    GOCQL(
            RENEWS_TIMESTAMP,
            REORDERS_COLLECTIONS,
            RETRIES_ABANDONED_BATCH,
            RETRIES_ONLY_UNPREPARED,
            IGNORES_TIMEOUTS,
            PREPARES_ON_DEMAND,
            DECODES_BY_PREPARED_COLUMNS),
    /** Probably gocql with another {@code CQLVersion}, but old versions of other drivers send no name either. */
    NAMELESS(KEEPS_TIMESTAMP, RENEWS_TIMESTAMP, REORDERS_COLLECTIONS, RETRIES_ABANDONED_BATCH, IGNORES_TIMEOUTS),
    /** Its copies may take any form. */
    UNKNOWN(KEEPS_TIMESTAMP, RENEWS_TIMESTAMP, REORDERS_COLLECTIONS);

    private final long traitMask;

    DriverFamily(DriverTrait... traits) {
        traitMask = Arrays.stream(traits).mapToLong(DriverFamily::getMask).sum();
    }

    /**
     * Identifies a driver by its STARTUP options. A missing option is empty.
     *
     * @param ignoresSupportedVersion whether it has asked for the CQL version and then chosen 3.0.0, as the versions of gocql without a name do
     */
    static DriverFamily identify(String name, String clientId, boolean ignoresSupportedVersion) {
        if (name.contains("Java ")) {
            return clientId.isEmpty() ? JAVA_3 : JAVA;
        }
        if (name.contains("Python ")) {
            return PYTHON;
        }
        if (name.contains("Node.js ")) {
            return NODE_JS;
        }
        return name.toLowerCase(Locale.ROOT).contains("gocql") || (name.isEmpty() && ignoresSupportedVersion)
                ? GOCQL
                : name.isEmpty() ? NAMELESS : UNKNOWN;
    }

    boolean has(DriverTrait trait) {
        return (traitMask & getMask(trait)) != 0;
    }

    private static long getMask(DriverTrait trait) {
        return 1L << trait.ordinal();
    }
}
