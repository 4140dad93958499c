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

/**
 * The cluster's time, advanced by the local monotonic clock. Servers refuse request IDs that are too old or too far in
 * the future, so the application's wall clock must not enter them.
 */
final class ClusterClock {
    private static final SimpleStatement TIME_QUERY = SimpleStatement.newInstance("SELECT now() FROM system.local");

    private final CqlSession session;
    private volatile long offsetMillis;

    ClusterClock(CqlSession session) {
        this.session = session;
    }

    long getTimeMillis() {
        return getMonotonicMillis() + offsetMillis;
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
                    List<Long> offsets = samples.stream()
                            .flatMap(sample -> sample.join().stream())
                            .sorted()
                            .toList();
                    if (offsets.isEmpty()) {
                        return false;
                    }
                    offsetMillis = offsets.get((offsets.size() - 1) / 2);
                    return true;
                });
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
