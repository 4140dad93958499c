package io.rondo.simulator.check;

/** A command's position in the serial order that the engines claim to have followed. */
public record ExecutedCommand(int operationId, long timestampMicros) {}
