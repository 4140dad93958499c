package io.rondo.client;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's time, advanced by the local monotonic clock. Servers refuse request IDs that are too old or too far in
 * the future, so the application's wall clock must not enter them.
 */
final class ClusterClock {
    private static final SimpleStatement TIME_QUERY = SimpleStatement.newInstance("SELECT now() FROM system.local");

    private static final long MIN_JUMP_MILLIS = TimeUnit.HOURS.toMillis(1);

    /** The cluster's time minus the monotonic clock: the newest, and the one in use before its last jump. */
    private record Offsets(long newestMillis, long beforeJumpMillis) {}

    private final CqlSession session;
    private volatile @Nullable Offsets offsets;

    ClusterClock(CqlSession session) {
        this.session = session;
    }

    /** After the clocks of all nodes have jumped, the application's wall clock decides whether they were right before or after. */
    long getTimeMillis() {
        Offsets current = requireNonNull(offsets);
        long monotonicMillis = getMonotonicMillis();
        long wallOffsetMillis = System.currentTimeMillis() - monotonicMillis;
        boolean isJumpWrong = Math.abs(current.beforeJumpMillis - wallOffsetMillis)
                < Math.abs(current.newestMillis - wallOffsetMillis);
        return monotonicMillis + (isJumpWrong ? current.beforeJumpMillis : current.newestMillis);
    }

    /** Adopts the median time of one node in each zone. Completes with false, changing nothing, if none answers. */
    CompletionStage<Boolean> synchronize() {
        Set<String> zones = new HashSet<>();
        List<CompletableFuture<Optional<Long>>> samples = session.getMetadata().getNodes().values().stream()
                .filter(node -> Coordinators.isConnected(session, node) && zones.add(String.valueOf(node.getRack())))
                .map(this::sampleOffsetMillis)
                .toList();
        return CompletableFuture.allOf(samples.toArray(CompletableFuture[]::new))
                .thenApply(ignored -> {
                    List<Long> sorted = samples.stream()
                            .flatMap(sample -> sample.join().stream())
                            .sorted()
                            .toList();
                    if (sorted.isEmpty()) {
                        return false;
                    }
                    setOffset(sorted.get((sorted.size() - 1) / 2));
                    return true;
                });
    }

    private synchronized void setOffset(long offsetMillis) {
        Offsets previous = offsets;
        if (previous != null && Math.abs(offsetMillis - previous.newestMillis) >= MIN_JUMP_MILLIS) {
            offsets = new Offsets(offsetMillis, getTimeMillis() - getMonotonicMillis());
        } else {
            offsets = new Offsets(
                    offsetMillis,
                    previous == null || previous.beforeJumpMillis == previous.newestMillis
                            ? offsetMillis
                            : previous.beforeJumpMillis);
        }
    }

    private CompletableFuture<Optional<Long>> sampleOffsetMillis(Node node) {
        return session.executeAsync(TIME_QUERY.setNode(node))
                .thenApply(result -> requireNonNull(requireNonNull(result.one()).getUuid(0)))
                .thenApply(now -> Optional.of(Uuids.unixTimestamp(now) - getMonotonicMillis()))
                .exceptionally(error -> Optional.empty())
                .toCompletableFuture();
    }

    private static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
