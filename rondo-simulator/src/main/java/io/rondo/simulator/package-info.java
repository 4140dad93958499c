/** Seeded simulation of the production protocol, journal and membership code. */
package io.rondo.simulator;
