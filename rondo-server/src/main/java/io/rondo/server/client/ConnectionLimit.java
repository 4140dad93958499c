package io.rondo.server.client;

import io.netty.channel.Channel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Enforces {@code max_client_connections}, and reports the refusals. Thread-safe. */
public final class ConnectionLimit {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimit.class);
    private static final long LOG_INTERVAL_MICROS = 10_000_000;

    private int maxCount;
    private long refusedCount;
    private long nextLogMicros = Long.MIN_VALUE;

    ConnectionLimit(int maxCount) {
        this.maxCount = maxCount;
    }

    /** Closes no open connection. */
    public synchronized void setMaxCount(int maxCount) {
        this.maxCount = maxCount;
    }

    public synchronized long getRefusedCount() {
        return refusedCount;
    }

    synchronized boolean tryAdmit(Channel channel, int openCount, long nowMicros) {
        if (openCount < maxCount) {
            return true;
        }
        refusedCount++;
        if (nowMicros >= nextLogMicros) {
            nextLogMicros = nowMicros + LOG_INTERVAL_MICROS;
            LOGGER.warn(
                    "Refusing the CQL connection of {}: {} are open, and max_client_connections is {}; {} refused since the start",
                    channel.remoteAddress(),
                    openCount,
                    maxCount,
                    refusedCount);
        }
        return false;
    }
}
