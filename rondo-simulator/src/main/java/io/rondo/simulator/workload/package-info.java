/** The commands and reads that simulated clients send, and the record of their answers. */
package io.rondo.simulator.workload;
