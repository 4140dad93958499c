package io.rondo.server.fault;

import java.util.concurrent.ThreadLocalRandom;

/**
 * A fault on the frames in one direction of a link.
 *
 * @param jitterMicros the upper bound of a uniformly random addition to the delay
 */
public record LinkFault(long delayMicros, long jitterMicros, double deliveryProbability) {
    static final LinkFault NONE = new LinkFault(0, 0, 1);

    LinkFault add(LinkFault other) {
        return new LinkFault(
                delayMicros + other.delayMicros,
                jitterMicros + other.jitterMicros,
                deliveryProbability * other.deliveryProbability);
    }

    public boolean dropsEverything() {
        return deliveryProbability == 0;
    }

    public boolean drawLoss() {
        return deliveryProbability < 1 && ThreadLocalRandom.current().nextDouble() >= deliveryProbability;
    }

    public long drawDelayMicros() {
        return delayMicros
                + (jitterMicros == 0 ? 0 : ThreadLocalRandom.current().nextLong(jitterMicros + 1));
    }
}
