package io.rondo.feed;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What one request has changed in the selected tables and shard.
 *
 * @param id opaque, and equal in all shards
 * @param totalEventCount the number of its events in all shards and all tables with a feed
 */
public record Transaction(
        String id, @Nullable UUID requestId, Instant commitTime, int totalEventCount, List<ChangeEvent> events) {}
