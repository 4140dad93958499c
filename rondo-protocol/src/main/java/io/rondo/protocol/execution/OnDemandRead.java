package io.rondo.protocol.execution;

import io.rondo.protocol.row.Span;
import java.util.List;

/**
 * One round of reads for commands that need more than their declared rows.
 *
 * @param tag takes the position of the command index in the request and its answer, and is above every such index. The spans are a
 *     function of the transaction and the tag, so an answer to an earlier execution on this engine is valid too.
 * @param spansByToken indexed like {@link Program#getTokens}
 * @param maxBytes the limit on the rows of each token
 */
record OnDemandRead(int tag, List<List<Span>> spansByToken, long maxBytes) {}
