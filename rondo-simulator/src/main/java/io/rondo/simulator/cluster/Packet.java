package io.rondo.simulator.cluster;

/**
 * A message between two machines.
 *
 * @param payload the decoded message, for filters and the trace
 */
public record Packet(Machine sender, Machine receiver, Object payload) {}
