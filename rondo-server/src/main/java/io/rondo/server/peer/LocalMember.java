package io.rondo.server.peer;

import io.rondo.membership.rollback.Progress;
import io.rondo.server.disk.Identity;
import java.util.function.LongSupplier;

/**
 * This node as a member of its cluster.
 *
 * @param identity its last run is the current one
 * @param durableOffset the current durable offset of the journal; thread-safe
 */
public record LocalMember(int nodeId, Identity identity, LongSupplier durableOffset, SchemaFence schemaFence) {
    public Progress getRun() {
        return identity.runs().getLast();
    }
}
