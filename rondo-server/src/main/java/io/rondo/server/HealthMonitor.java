package io.rondo.server;

import static java.util.Objects.requireNonNull;

import io.rondo.membership.Membership;
import io.rondo.membership.state.ClusterState;
import io.rondo.membership.state.Node;
import io.rondo.protocol.Engine;
import io.rondo.protocol.api.Health;
import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.routing.EngineGroup;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the node sheds its clients, from the {@link Health} of its engines. See journal/sick-nodes.md. */
final class HealthMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);
    private static final long HEALTHY_INTERVAL_MICROS = 250_000;
    private static final long IMPAIRED_INTERVAL_MICROS = 50_000;

    /** How long a condition must last, or be over, before the node acts on that. */
    private static final long CONFIRMATION_MICROS = 750_000;

    /** Loops that respond later are overloaded. Shedding would only move that load to the next node. */
    private static final long MAX_LOOP_DELAY_MICROS = 10_000;

    private final EngineGroup engines;
    private final Membership membership;
    private final EventLoop loop;
    private final Consumer<Boolean> connectionSwitch;
    private volatile Health confirmed = Health.GOOD;

    // Confined to the loop.
    private Health observed = Health.GOOD;
    private long observedSinceMicros;

    /**
     * @param loop not the control loop, which a frozen disk can block
     * @param connectionSwitch receives whether the node may have client connections
     */
    HealthMonitor(EngineGroup engines, Membership membership, EventLoop loop, Consumer<Boolean> connectionSwitch) {
        this.engines = engines;
        this.membership = membership;
        this.loop = loop;
        this.connectionSwitch = connectionSwitch;
    }

    void start() {
        scheduleCheck();
    }

    /** Why the node sheds its clients, or null if it serves them. Thread-safe. */
    @Nullable
    String findImpairment() {
        return switch (confirmed) {
            case GOOD, UNKNOWN -> null;
            case SLOW_DISK -> "its disk is much slower than those of the other replicas";
            case SLOW -> "its network is much slower than that of the other replicas";
            case ISOLATED -> "it reaches no majority of any range";
        };
    }

    private void scheduleCheck() {
        boolean isHealthy = confirmed == Health.GOOD && observed == Health.GOOD;
        long delayMicros = isHealthy ? HEALTHY_INTERVAL_MICROS : IMPAIRED_INTERVAL_MICROS;
        var _ = loop.getIo().schedule(this::startCheck, delayMicros, TimeUnit.MICROSECONDS);
    }

    private void startCheck() {
        long startMicros = EventLoop.getMonotonicMicros();
        var _ = engines.query(Engine::checkHealth)
                .thenAccept(results -> loop.execute(() -> {
                    long nowMicros = EventLoop.getMonotonicMicros();
                    recordHealth(combineResults(results, nowMicros - startMicros), nowMicros);
                    scheduleCheck();
                }));
    }

    private Health combineResults(List<Health> results, long loopDelayMicros) {
        if (hasMajority(results, Health.SLOW_DISK)) {
            return Health.SLOW_DISK;
        } else if (hasMajority(results, Health.SLOW) && loopDelayMicros < MAX_LOOP_DELAY_MICROS) {
            return Health.SLOW;
        }
        return hasMajority(results, Health.ISOLATED) && isEveryMajorityDown(!results.contains(Health.GOOD))
                ? Health.ISOLATED
                : Health.GOOD;
    }

    private static boolean hasMajority(List<Health> results, Health health) {
        return 2 * Collections.frequency(results, health)
                > results.size() - Collections.frequency(results, Health.UNKNOWN);
    }

    /** A node whose own ranges have no majority can still coordinate the others. */
    private boolean isEveryMajorityDown(boolean areAllReplicasSilent) {
        ClusterState state = requireNonNull(membership.getState());
        Node self = state.findNode(membership.getHostId());
        // Gossip takes seconds longer than the engines.
        NodeSet silent = state.topology().placements().stream()
                .map(Placement::source)
                .filter(replicas -> areAllReplicasSilent && self != null && replicas.contains(self.id()))
                .reduce(NodeSet.EMPTY, NodeSet::union);
        return self != null
                && state.topology()
                        .intersectsEveryMajority(nodeId -> nodeId != self.id()
                                && (silent.contains(nodeId)
                                        || !membership.getHealth(nodeId).isUp()));
    }

    private void recordHealth(Health health, long nowMicros) {
        if (health != observed) {
            observed = health;
            observedSinceMicros = nowMicros;
        }
        long durationMicros = nowMicros - observedSinceMicros;
        if (health != confirmed && (durationMicros >= CONFIRMATION_MICROS || confirmed == Health.ISOLATED)) {
            confirmed = health;
            connectionSwitch.accept(true);
            if (health == Health.GOOD) {
                LOGGER.info("Serving clients again");
            } else {
                LOGGER.warn("This node sheds its clients, because {}", findImpairment());
            }
        }
        // On a slow network the refusals are slow too. By now the node's own clients cannot be the cause.
        if (health == Health.SLOW && durationMicros >= 3 * CONFIRMATION_MICROS) {
            connectionSwitch.accept(false);
        }
    }
}
