package io.rondo.cql.plan;

/**
 * What identifies the copies of a write that has no request ID.
 *
 * @param hash equal in all copies
 * @param timestamp the driver's. It is compared only with others of the same hash, and a later copy never has a lower one.
 * @param isUnique whether the driver gives no two requests the same timestamp
 * @param isAlwaysRenewed whether each copy has a new timestamp. Node.js renews it only if a batch gets {@code UNPREPARED}.
 * @param connectionId differs between copies, because a driver resends on another connection
 */
public record WriteStamp(long hash, long timestamp, boolean isUnique, boolean isAlwaysRenewed, long connectionId) {}
