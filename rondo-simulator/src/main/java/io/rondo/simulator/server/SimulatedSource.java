package io.rondo.simulator.server;

import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.migration.SourceReader;
import io.rondo.cql.schema.Migration;
import io.rondo.cql.schema.Table;
import io.rondo.cql.type.Values;
import io.rondo.simulator.cluster.NodeProcess;
import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.SeededRandom;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The frozen Cassandra cluster of a migration. Its tables have a partition key of one column. */
public final class SimulatedSource {
    /** Long enough for an import to arrive after clients have changed its rows. */
    private static final long MAX_DELAY_MICROS = 4_000_000;

    private final Map<String, List<byte[][]>> rowsByTable = new HashMap<>();
    private boolean isFaulty;
    private long stallEndMicros;

    /** The rows of a partition must be added in their order. */
    public void addRow(String table, byte[][] values) {
        List<byte[][]> rows = rowsByTable.computeIfAbsent(table, _ -> new ArrayList<>());
        rows.add(values);
        rows.sort(Comparator.comparingLong(SimulatedSource::getToken));
    }

    /** Makes some answers late and others fail, and stalls the whole source at times for longer than the request timeout. */
    public void setFaulty(boolean hasFaults) {
        isFaulty = hasFaults;
    }

    SourceReader createReader(NodeProcess process) {
        return new SourceReader() {
            @Override
            public CompletableFuture<SourcePage> fetchPage(PageRequest request) {
                Environment environment = process.getCluster().getEnvironment();
                SeededRandom random = environment.random();
                CompletableFuture<SourcePage> page = new CompletableFuture<>();
                boolean fails = isFaulty && random.nextChance(0.05);
                process.schedule(chooseDelayMicros(environment), () -> {
                    if (fails) {
                        page.completeExceptionally(new IOException("the source has timed out"));
                    } else {
                        page.complete(readPage(request, random));
                    }
                });
                return page;
            }

            @Override
            public CompletableFuture<List<Migration.WriteCount>> fetchWriteCounts(Table table) {
                return CompletableFuture.completedFuture(List.of());
            }

            @Override
            public void retainConnections(Set<Migration.Source> usedSources) {}
        };
    }

    private long chooseDelayMicros(Environment environment) {
        SeededRandom random = environment.random();
        long nowMicros = environment.getNowMicros();
        if (isFaulty && nowMicros >= stallEndMicros && random.nextChance(0.02)) {
            stallEndMicros = nowMicros + 2 * environment.parameters().settings().requestTimeoutMicros();
        }
        return Math.max(0, stallEndMicros - nowMicros)
                + random.nextLogUniform(100, isFaulty && random.nextChance(0.3) ? MAX_DELAY_MICROS : 10_000);
    }

    /** A page may be short or empty, so that partitions span several. */
    private SourceReader.SourcePage readPage(SourceReader.PageRequest request, SeededRandom random) {
        List<byte[] @Nullable []> rows = rowsByTable
                .getOrDefault(request.table().name(), List.of())
                .stream()
                .filter(row -> getToken(row) >= request.firstToken() && getToken(row) <= request.lastToken())
                .<byte[] @Nullable []>map(row -> row)
                .toList();
        byte[] pagingState = request.pagingState();
        int startIndex = pagingState == null ? 0 : (int) Values.toLong(pagingState);
        int endIndex =
                startIndex + Math.min(request.pageSize(), random.nextBoolean() ? random.nextInt(4) : Integer.MAX_VALUE);
        return new SourceReader.SourcePage(
                rows.subList(startIndex, Math.min(endIndex, rows.size())),
                endIndex > rows.size() ? null : Values.ofInt(endIndex));
    }

    private static long getToken(byte[][] row) {
        return Murmur3Partitioner.getToken(row[0]);
    }
}
