package io.rondo.simulator.cql;

import io.rondo.simulator.cluster.Cluster;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.core.SeededRandom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Rows with a TTL, some of which are later rewritten without one, and the checks of each read of them. */
final class Leases {
    static final int MAX_SHORT_TTL_SECONDS = 3;

    private static final int LONG_TTL_SECONDS = 86_400;
    private static final long NEVER = Long.MAX_VALUE;

    /** How far the cluster times of two nodes may differ. */
    private static final long CLOCK_ERROR_MICROS = 500_000;

    /** Its times are simulated ones. */
    private static final class Lease {
        final int number;
        final int player;
        final int ttlSeconds;
        final long sentMicros;
        long presentMicros = NEVER;
        long expiredMicros = NEVER;
        long permanentMicros = NEVER;

        Lease(int number, int player, int ttlSeconds, long sentMicros) {
            this.number = number;
            this.player = player;
            this.ttlSeconds = ttlSeconds;
            this.sentMicros = sentMicros;
        }
    }

    private final Cluster cluster;
    private final Environment environment;
    private final boolean hasClusterClock;
    private final List<Lease> leases = new ArrayList<>();
    private long expiryDeadlineMicros = NEVER;

    /** @param hasClusterClock false if the engines read wrong wall clocks, and cells may expire at any time */
    Leases(Cluster cluster, boolean hasClusterClock) {
        this.cluster = cluster;
        this.environment = cluster.getEnvironment();
        this.hasClusterClock = hasClusterClock;
    }

    void insert(CqlNode node, int player, Consumer<CqlNode.Answer> continuation) {
        SeededRandom random = environment.random();
        int ttlSeconds = random.nextChance(0.2) ? LONG_TTL_SECONDS : 1 + random.nextInt(MAX_SHORT_TTL_SECONDS);
        Lease lease = new Lease(leases.size(), player, ttlSeconds, environment.getNowMicros());
        leases.add(lease);
        execute(
                node,
                Query.INSERT_LEASE,
                List.of(player, lease.number, 0, ttlSeconds),
                continuation,
                _ -> lease.presentMicros = Math.min(lease.presentMicros, environment.getNowMicros()));
    }

    /** Rewrites a row without a TTL. It prefers one that is just expiring, and so races with the sweep. */
    void makePermanent(CqlNode node, Consumer<CqlNode.Answer> continuation) {
        leases.stream()
                .filter(lease -> lease.presentMicros != NEVER && lease.permanentMicros == NEVER)
                .min(Comparator.comparingLong(lease -> Math.abs(getExpiryMicros(lease) - environment.getNowMicros())))
                .ifPresent(lease -> execute(
                        node, Query.INSERT_LEASE, List.of(lease.player, lease.number, 1, 0), continuation, _ -> {
                            lease.permanentMicros = environment.getNowMicros();
                            cluster.countEvent(CqlEvent.EXPIRED_ROW_REWRITTEN, lease.expiredMicros == NEVER ? 0 : 1);
                        }));
    }

    /** Reads the rows of two {@code players}, or scans the table if there is none. */
    void read(CqlNode node, List<Integer> players, Consumer<CqlNode.Answer> continuation) {
        long startMicros = environment.getNowMicros();
        execute(node, players.isEmpty() ? Query.SCAN_LEASES : Query.SELECT_LEASES, players, continuation, answer -> {
            Map<Integer, Integer> rows = answer.toMap();
            for (Lease lease : leases) {
                Integer isPermanent = rows.get(lease.number);
                if (isPermanent == null && (players.isEmpty() || players.contains(lease.player))) {
                    checkAbsence(lease, startMicros);
                } else if (isPermanent != null && isPermanent == 0) {
                    checkPresence(lease, startMicros);
                }
            }
        });
    }

    /** From now on, no read may find a row with a short TTL. */
    void requireExpiry() {
        expiryDeadlineMicros = hasClusterClock ? environment.getNowMicros() : NEVER;
    }

    private void checkPresence(Lease lease, long readStartMicros) {
        Invariant.EXPIRY.require(
                lease.expiredMicros >= readStartMicros, "lease %d returns after its expiry", lease.number);
        Invariant.EXPIRY.require(
                lease.ttlSeconds == LONG_TTL_SECONDS || readStartMicros < expiryDeadlineMicros,
                "lease %d with a TTL of %d s is present after %d µs",
                lease.number,
                lease.ttlSeconds,
                readStartMicros - lease.sentMicros);
        lease.presentMicros = Math.min(lease.presentMicros, environment.getNowMicros());
    }

    private void checkAbsence(Lease lease, long readStartMicros) {
        long nowMicros = environment.getNowMicros();
        Invariant.EXPIRY.require(
                lease.permanentMicros >= readStartMicros, "lease %d has no TTL, and is gone", lease.number);
        if (lease.presentMicros < readStartMicros && lease.expiredMicros == NEVER) {
            Invariant.EXPIRY.require(
                    !hasClusterClock || nowMicros >= getExpiryMicros(lease) - CLOCK_ERROR_MICROS,
                    "lease %d with a TTL of %d s is gone after %d µs",
                    lease.number,
                    lease.ttlSeconds,
                    nowMicros - lease.sentMicros);
            lease.expiredMicros = nowMicros;
            cluster.countEvent(CqlEvent.CELL_EXPIRED, 1);
        }
    }

    private static long getExpiryMicros(Lease lease) {
        return lease.sentMicros + lease.ttlSeconds * 1_000_000L;
    }

    private static void execute(
            CqlNode node,
            Query query,
            List<Integer> values,
            Consumer<CqlNode.Answer> continuation,
            Consumer<CqlNode.Answer> onSuccess) {
        node.execute(query, values, null, answer -> {
            if (!answer.isTransient()) {
                Invariant.NO_INTERNAL_ERROR.require(answer.error() == null, "%s gets: %s", query, answer.error());
                onSuccess.accept(answer);
            }
            continuation.accept(answer);
        });
    }
}
