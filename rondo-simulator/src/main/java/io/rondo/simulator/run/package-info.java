/** The phases of a run: clients and faults, then healing and the final checks. */
package io.rondo.simulator.run;
