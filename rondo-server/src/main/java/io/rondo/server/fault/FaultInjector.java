package io.rondo.server.fault;

import io.rondo.membership.host.SystemClock;
import io.rondo.membership.state.Address;
import io.rondo.server.loop.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The faults that currently apply to this node, and its clock. Thread-safe. */
public final class FaultInjector implements SystemClock {
    private final KernelClocks kernelClocks = new KernelClocks(Path.of("/proc"));
    private final String bootId = kernelClocks.readMonotonicClockId();
    private final @Nullable Path file;
    private final String localHost;
    private volatile Map<String, LinkFault> linkFaults = Map.of();
    private volatile long clockOffsetMicros;
    private volatile long diskDelayMicros;

    /** @param file a {@link FaultPlan}, or null for a node without fault injection */
    public FaultInjector(@Nullable Path file, String localHost) throws IOException {
        this.file = file;
        this.localHost = localHost;
        reload();
    }

    /** Reads the file again. Returns false if the node has no fault injection. */
    public synchronized boolean reload() throws IOException {
        if (file == null) {
            return false;
        }
        FaultPlan plan = FaultPlan.read(file);
        linkFaults = plan.computeLinkFaults(localHost);
        clockOffsetMicros = plan.clockOffsetsMicros().getOrDefault(localHost, 0L);
        diskDelayMicros = plan.diskDelaysMicros().getOrDefault(localHost, 0L);
        return true;
    }

    public long getDiskDelayMicros() {
        return diskDelayMicros;
    }

    public LinkFault getLinkFault(Address destination) {
        return linkFaults.getOrDefault(destination.host(), LinkFault.NONE);
    }

    @Override
    public long getWallMicros() {
        return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()) + clockOffsetMicros;
    }

    @Override
    public long getMonotonicMicros() {
        return EventLoop.getMonotonicMicros();
    }

    @Override
    public String getBootId() {
        return bootId;
    }

    /** On Linux this is {@code CLOCK_MONOTONIC}. */
    @Override
    public long getUptimeMicros() {
        return System.nanoTime() / 1000;
    }

    @Override
    public long getSuspendedMicros() {
        return kernelClocks.readSuspendedMicros();
    }
}
