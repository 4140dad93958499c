package io.rondo.verify.history;

import java.util.Set;

/**
 * One injected fault. It was possibly in effect from {@code startMicros} to {@code endMicros}, and certainly from
 * {@code injectedMicros} to {@code healingMicros}.
 *
 * @param nodes the affected nodes, counted from 1
 */
public record Fault(
        String description,
        Effect effect,
        Set<Integer> nodes,
        long startMicros,
        long injectedMicros,
        long healingMicros,
        long endMicros) {

    public enum Effect {
        /** The fault justifies no failed request: a wrong clock or a range move. */
        NONE,
        /** The nodes may fail requests and may not count toward a majority. */
        DEGRADED,
        /** No round trip between these nodes and the others completes. */
        ISOLATED,
        /** The nodes are killed or paused. */
        DOWN
    }
}
