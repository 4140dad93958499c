package io.rondo.protocol.coordinator;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** For each token of the multi-token commands in flight, the oldest queue that proposed one. */
final class TokenClaims {
    private static final class Claim {
        CommandQueue queue;
        int commandCount;

        Claim(CommandQueue queue) {
            this.queue = queue;
        }
    }

    private final Long2ObjectMap<Claim> claims = new Long2ObjectOpenHashMap<>();

    void add(List<Request> batch, CommandQueue queue) {
        for (Request request : batch) {
            for (long token : request.command.getTokens()) {
                Claim claim = claims.computeIfAbsent(token, _ -> new Claim(queue));
                claim.queue = queue.isOlderThan(claim.queue) ? queue : claim.queue;
                claim.commandCount++;
            }
        }
    }

    void remove(List<Request> batch) {
        for (Request request : batch) {
            for (long token : request.command.getTokens()) {
                if (--requireNonNull(claims.get(token)).commandCount == 0) {
                    claims.remove(token);
                }
            }
        }
    }

    /** The oldest queue with a claim on one of {@code tokens}. */
    @Nullable
    CommandQueue findOldestQueue(long[] tokens) {
        CommandQueue oldest = null;
        for (long token : tokens) {
            Claim claim = claims.get(token);
            if (claim != null && (oldest == null || claim.queue.isOlderThan(oldest))) {
                oldest = claim.queue;
            }
        }
        return oldest;
    }
}
