/** Simulated time, randomness, tracing and violations, which every other package of the simulator uses. */
package io.rondo.simulator.core;
