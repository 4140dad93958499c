package io.rondo.server.health;

import io.rondo.membership.Membership;
import io.rondo.protocol.api.Health;
import io.rondo.server.client.ClientInitializer;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.metrics.LoopMetrics;
import io.rondo.server.routing.EngineGroup;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Samples the node's health periodically, and applies {@link OpeningPolicy} and {@link SheddingPolicy} to its clients. */
public final class HealthMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);
    private static final long IDLE_INTERVAL_MICROS = 250_000;
    private static final long ACTIVE_INTERVAL_MICROS = 50_000;

    private static final long DRAIN_TIMEOUT_MICROS = 500_000;

    private final EngineGroup engines;
    private final HealthSampler sampler;
    private final ClientInitializer clients;
    private final Runnable onReopen;
    private final Thread thread = Thread.ofPlatform().name("health").daemon().unstarted(this::runChecks);
    private final CompletableFuture<Boolean> opening = new CompletableFuture<>();
    private volatile Health health = Health.GOOD;

    /** The event loops resume before the next sample, and the requests in their sockets have expired or were hedged. */
    private volatile long healthExpiryMicros = Long.MAX_VALUE;

    // Confined to the thread.
    private final SheddingPolicy shedding = new SheddingPolicy();
    private long closingMicros;

    /** @param onReopen runs when the node allows client connections again */
    public HealthMonitor(
            EngineGroup engines,
            List<LoopMetrics> metrics,
            Membership membership,
            ClientInitializer clients,
            Runnable onReopen) {
        this.sampler = new HealthSampler(engines, metrics, membership);
        this.engines = engines;
        this.clients = clients;
        this.onReopen = onReopen;
    }

    /** The future completes when the node should open its client port. */
    public CompletableFuture<?> start(Consumer<Throwable> failureHandler) {
        thread.setUncaughtExceptionHandler((_, cause) -> failureHandler.accept(cause));
        thread.start();
        return opening;
    }

    public void stop() {
        thread.interrupt();
    }

    /** Why the node sheds its clients, or null if it serves them. Thread-safe. */
    public @Nullable String findImpairment() {
        return switch (EventLoop.getMonotonicMicros() < healthExpiryMicros ? health : Health.PAUSED) {
            case GOOD, UNKNOWN -> null;
            case SLOW_DISK -> "its disk is much slower than those of the other replicas";
            case FULL_DISK -> "its disk is almost full";
            case SLOW -> "its network or processor is much slower than those of the other replicas";
            case ISOLATED -> "it reaches no majority of any range";
            case PAUSED -> "it has just resumed from a pause";
        };
    }

    private void runChecks() {
        waitUntilOpening();
        opening.complete(true);
        long intervalMicros = 0;
        while (!thread.isInterrupted()) {
            HealthSample sample = sampler.takeSample(intervalMicros, health == Health.GOOD);
            LOGGER.trace("{}", sample);
            updateShedding(sample);
            intervalMicros = shedding.isInDoubt() || sample.isBusy() ? ACTIVE_INTERVAL_MICROS : IDLE_INTERVAL_MICROS;
        }
    }

    private void waitUntilOpening() {
        OpeningPolicy policy = new OpeningPolicy();
        boolean isOpening = policy.addSample(sampler.takeSample(0, false));
        if (!isOpening) {
            LOGGER.info(
                    "The other replicas are busy, so the client port opens once this node has caught up and warmed up");
        }
        while (!isOpening && !thread.isInterrupted()) {
            HealthSample sample = sampler.takeSample(ACTIVE_INTERVAL_MICROS, false);
            LOGGER.trace("{}", sample);
            isOpening = policy.addSample(sample);
        }
    }

    private void updateShedding(HealthSample sample) {
        boolean hasClosedConnections = shedding.closesConnections();
        shedding.addSample(sample);
        if (shedding.closesConnections() != hasClosedConnections) {
            clients.setAllowsConnections(hasClosedConnections);
            closingMicros = 0;
            if (hasClosedConnections) {
                onReopen.run();
            }
        } else if (hasClosedConnections) {
            closingMicros += sample.elapsedMicros();
            if (closingMicros >= DRAIN_TIMEOUT_MICROS && sample.hasBlockedLoop()) {
                clients.abortBlockedConnections();
            }
        }
        Health previousHealth = health;
        health = shedding.getHealth();
        healthExpiryMicros = EventLoop.getMonotonicMicros()
                + (sample.hasBusyPeers()
                        ? ACTIVE_INTERVAL_MICROS + HealthSample.MIN_PAUSE_MICROS
                        : HealthSample.LONG_PAUSE_MICROS);
        if (health != previousHealth) {
            boolean isShedding = health != Health.GOOD;
            engines.runOnEach(engine -> engine.setShedding(isShedding));
            if (health == Health.GOOD) {
                LOGGER.info("Serving clients again");
            } else {
                LOGGER.warn("This node sheds its clients, because {}: {}", findImpairment(), sample);
            }
        }
    }
}
