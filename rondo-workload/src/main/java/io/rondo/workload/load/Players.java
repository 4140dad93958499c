package io.rondo.workload.load;

import java.util.function.IntToLongFunction;

/**
 * The players of one generator.
 *
 * @param ids maps each index below {@code count} to a player ID
 */
public record Players(int count, IntToLongFunction ids) {}
