package io.rondo.membership.state;

/** A node that has left the cluster, and its last address. */
public record Departure(int nodeId, Address address) {}
