package io.rondo.simulator.application;

/** A row of the workload. */
record RowKey(String table, int partition, int row) {}
