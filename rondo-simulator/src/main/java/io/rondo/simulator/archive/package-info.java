/** The nodes' archivers over a simulated store, and the check of what they have written. */
package io.rondo.simulator.archive;
