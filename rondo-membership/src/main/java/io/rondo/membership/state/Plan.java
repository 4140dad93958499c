package io.rondo.membership.state;

import io.rondo.protocol.ring.NodeSet;
import java.util.List;

/**
 * The placement that range moves work towards.
 *
 * @param goals the final replicas, indexed by range
 * @param moveCount the number of moves that were outstanding when the plan was made
 * @param createdMicros the cluster time at which the plan was made
 */
public record Plan(List<NodeSet> goals, int moveCount, long createdMicros) {}
