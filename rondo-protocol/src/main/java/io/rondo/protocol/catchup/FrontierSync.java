package io.rondo.protocol.catchup;

import io.rondo.protocol.replica.DependencyWaits;
import io.rondo.protocol.replica.Watermarks;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.state.RangeState;
import io.rondo.protocol.state.ReplicaState;
import io.rondo.protocol.txn.Dependencies;
import io.rondo.protocol.txn.Frontiers;
import io.rondo.protocol.txn.TokenDependencies;
import java.util.Iterator;
import java.util.List;

/** Lets one replica reach what another has applied. It waits for no pending transaction, which might need the damaged rows. */
record FrontierSync(Watermarks watermarks, DependencyWaits waits) {
    static Frontiers getFrontiers(ReplicaState state, RangeState range, Span span) {
        return new Frontiers(
                range.getWatermark(),
                range.findActiveTokens(span.getFirstToken(), span.getLastToken())
                        .longStream()
                        .mapToObj(token -> new TokenDependencies(
                                token, new Dependencies(state.getFrontier(range, token), List.of())))
                        .toList());
    }

    void awaitFrontiers(RangeState range, Frontiers frontiers, DependencyWaits.Continuation continuation) {
        watermarks.adopt(range, frontiers.watermark());
        awaitTokens(range, frontiers.tokens().iterator(), continuation);
    }

    private void awaitTokens(
            RangeState range, Iterator<TokenDependencies> tokens, DependencyWaits.Continuation continuation) {
        while (tokens.hasNext()) {
            TokenDependencies next = tokens.next();
            if (!waits.isSatisfied(range, next.token(), next.dependencies(), null)) {
                waits.await(range, next.token(), next.dependencies(), null, isSatisfied -> {
                    if (isSatisfied) {
                        awaitTokens(range, tokens, continuation);
                    } else {
                        continuation.resume(false);
                    }
                });
                return;
            }
        }
        continuation.resume(range.isCurrent());
    }
}
