package io.rondo.protocol.message;

import io.rondo.protocol.txn.TokenOutcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The messages about an executed transaction. The outcome of one with several tokens cannot be computed again once a token
 * has moved on, so it travels whole until it is <b>replicated</b>: synced at a majority of every shard. That of a single
 * token counts as replicated from the start.
 */
public sealed interface Outcome extends Message.ForTransaction permits StoreOutcome, OutcomeReplicated, Apply {
    /** The commit timestamp. */
    long micros();

    /** The result of each command that ran, or none if this message does not carry them. */
    List<byte[]> results();

    @Nullable
    TokenOutcome findPart(long token);
}
