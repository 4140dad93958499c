/** The checkers. Each throws a {@link io.rondo.simulator.core.Violation} that names the broken promise. */
package io.rondo.simulator.bench;
