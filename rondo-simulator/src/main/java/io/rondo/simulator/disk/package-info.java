/** The simulated storage of a node, which loses and tears whatever was not synced. */
package io.rondo.simulator.disk;
