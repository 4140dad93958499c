/** Simulated machines and a simulated network, on which the production engines and journals run. */
package io.rondo.simulator.cluster;
