package io.rondo.protocol.api;

import java.util.Set;

/**
 * The state of the check whether a rebooted node runs on an older copy of its disk.
 *
 * @param answeredPeerIds the nodes that know of no record that the disk lacks
 * @param missingPeerIds the replicas whose answers are still needed. A replica in neither set has never voted beside this node.
 */
public record DiskEvidence(Set<Integer> answeredPeerIds, Set<Integer> missingPeerIds) {}
