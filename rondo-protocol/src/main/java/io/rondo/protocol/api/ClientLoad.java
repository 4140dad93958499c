package io.rondo.protocol.api;

/**
 * The requests that a node has recently coordinated.
 *
 * @param latencyMicros their mean
 * @param loopDelayMicros how late the node's threads run
 * @param isServing whether the node admits every client request
 */
public record ClientLoad(long requestsPerSecond, long latencyMicros, long loopDelayMicros, boolean isServing) {
    public static final ClientLoad NOT_SERVING = new ClientLoad(0, 0, 0, false);
}
