package io.rondo.plugin.internal;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's time, advanced by the local monotonic clock. Servers refuse request IDs that are too old or too far in
 * the future, so the application's wall clock must not enter them.
 */
public final class ClusterClock {
    private static final SimpleStatement TIME_QUERY = SimpleStatement.newInstance("SELECT now() FROM system.local");

    private static final int MIN_SAMPLE_COUNT = 3;
    private static final long MIN_JUMP_MILLIS = TimeUnit.HOURS.toMillis(1);

    /** The cluster's time minus the monotonic clock: the newest, and the one in use before its last jump. */
    private static final class Offsets {
        final long newestMillis;
        final long beforeJumpMillis;

        Offsets(long newestMillis, long beforeJumpMillis) {
            this.newestMillis = newestMillis;
            this.beforeJumpMillis = beforeJumpMillis;
        }
    }

    private final CqlSession session;
    private volatile @Nullable Offsets offsets;

    public ClusterClock(CqlSession session) {
        this.session = session;
    }

    /** After the clocks of all nodes have jumped, the application's wall clock decides whether they were right before or after. */
    public long getTimeMillis() {
        Offsets current = requireNonNull(offsets);
        long monotonicMillis = getMonotonicMillis();
        long wallOffsetMillis = System.currentTimeMillis() - monotonicMillis;
        boolean isJumpWrong = Math.abs(current.beforeJumpMillis - wallOffsetMillis)
                < Math.abs(current.newestMillis - wallOffsetMillis);
        return monotonicMillis + (isJumpWrong ? current.beforeJumpMillis : current.newestMillis);
    }

    /** Adopts the median time of a few nodes. Completes with false, changing nothing, if none answers. */
    public CompletionStage<Boolean> synchronize() {
        List<CompletableFuture<OptionalLong>> samples =
                selectNodes().stream().map(this::sampleOffsetMillis).collect(toList());
        return CompletableFuture.allOf(samples.toArray(new CompletableFuture<?>[0]))
                .thenApply(ignored -> {
                    long[] sorted = samples.stream()
                            .map(CompletableFuture::join)
                            .filter(OptionalLong::isPresent)
                            .mapToLong(OptionalLong::getAsLong)
                            .sorted()
                            .toArray();
                    if (sorted.length == 0) {
                        return false;
                    }
                    setOffset(sorted[(sorted.length - 1) / 2]);
                    return true;
                });
    }

    /** A random node of each zone, and further ones up to {@link #MIN_SAMPLE_COUNT}, so that no single node decides or fails the query. */
    private Set<Node> selectNodes() {
        List<Node> nodes = session.getMetadata().getNodes().values().stream()
                .filter(node -> Connections.isConnected(session, node))
                .collect(toCollection(ArrayList::new));
        Collections.shuffle(nodes);
        Set<String> zones = new HashSet<>();
        Set<Node> selected = nodes.stream()
                .filter(node -> zones.add(String.valueOf(node.getRack())))
                .collect(toCollection(HashSet::new));
        for (int index = 0; index < nodes.size() && selected.size() < MIN_SAMPLE_COUNT; index++) {
            selected.add(nodes.get(index));
        }
        return selected;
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

    private CompletableFuture<OptionalLong> sampleOffsetMillis(Node node) {
        return session.executeAsync(TIME_QUERY.setNode(node))
                .thenApply(result -> requireNonNull(requireNonNull(result.one()).getUuid(0)))
                .thenApply(now -> OptionalLong.of(Uuids.unixTimestamp(now) - getMonotonicMillis()))
                .exceptionally(error -> OptionalLong.empty())
                .toCompletableFuture();
    }

    public static long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }
}
