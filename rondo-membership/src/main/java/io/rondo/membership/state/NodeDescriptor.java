package io.rondo.membership.state;

/** What the operator configures for a node. The zone is fixed for the life of its data directory. */
public record NodeDescriptor(Address address, int clientPort, int adminPort, String zone) {}
