package io.rondo.protocol.ring;

import java.util.BitSet;

/**
 * Records that an operator has rebuilt ranges from one replica each, after the permanent loss of their majorities.
 *
 * @param epoch the topology epoch that forced the placements. On {@code ranges}, transactions of older epochs that the
 *     survivor had not applied are lost.
 * @param micros the later of cluster time and the date at that epoch, which follows every lost transaction
 * @param nodeIds the lost nodes, which never take part in the cluster again
 * @param ranges the indexes of the forced ranges; never modified
 */
public record Loss(int epoch, long micros, NodeSet nodeIds, BitSet ranges) {}
