package io.rondo.simulator.claim;

/** One node's replica of a range, through all its incarnations. */
record NodeRange(int nodeId, int range) {}
