/** The control planes of a run: a ring that only its caller changes, and the production membership code. */
package io.rondo.simulator.ring;
