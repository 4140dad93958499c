package io.rondo.protocol.txn;

import java.util.List;

/**
 * What a replica has applied on an interval of tokens.
 *
 * @param watermark the frontier of every token that {@code tokens} omits
 */
public record Frontiers(Bound watermark, List<TokenDependencies> tokens) {}
