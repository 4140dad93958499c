/** Cluster metadata, gossip, the cluster clock and range moves, without I/O. */
package io.rondo.membership;
