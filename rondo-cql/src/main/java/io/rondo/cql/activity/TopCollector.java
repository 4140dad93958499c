package io.rondo.cql.activity;

import io.rondo.cql.row.Partition;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.Table;
import io.rondo.cql.type.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Samples the requests of a node for a {@link TopReport}. */
public final class TopCollector {
    private record NamedPartition(String table, String key) {}

    private final Map<Integer, Table> tablesById;
    private final double elapsedSeconds;
    private final List<TopReport.Entry> requestEntries = new ArrayList<>();
    private final List<TopReport.Entry> partitionEntries = new ArrayList<>();

    private TopCollector(Schema schema, long elapsedMicros) {
        tablesById = schema.getTables().collect(Collectors.toMap(Table::id, table -> table));
        elapsedSeconds = (double) Math.max(1, elapsedMicros) / 1e6;
    }

    /** Blocks for {@code duration}. Each list of the result has at most {@code limit} entries. */
    public static TopReport collectReport(NodeActivity activity, Supplier<Schema> schema, Duration duration, int limit)
            throws InterruptedException {
        long startMicros = activity.clock.getMonotonicMicros();
        Map<LoopActivity, RequestSampler> samplers =
                activity.streamLoops().collect(Collectors.toMap(loop -> loop, _ -> new RequestSampler(startMicros)));
        samplers.forEach((loop, sampler) -> loop.samplers.add(sampler));
        try {
            Thread.sleep(duration);
        } finally {
            samplers.forEach((loop, sampler) -> loop.samplers.remove(sampler));
        }
        long endMicros = activity.clock.getMonotonicMicros();
        samplers.forEach((loop, sampler) ->
                loop.listRunningRequests().forEach(request -> sampler.addSample(request, 1, endMicros)));
        TopCollector collector = new TopCollector(schema.get(), endMicros - startMicros);
        samplers.values().forEach(sampler -> sampler.samples.forEach(collector::addEntries));
        return TopReport.mergeReports(
                List.of(new TopReport(
                        collector.requestEntries,
                        collector.partitionEntries,
                        collector.requestEntries,
                        collector.requestEntries,
                        activity.describeRunningRequests())),
                limit);
    }

    private void addEntries(RequestSampler.Sample sample) {
        List<NamedPartition> partitions = sample.rowKeys().stream()
                .flatMap(key -> Stream.ofNullable(findPartition(key)))
                .distinct()
                .toList();
        partitions.forEach(partition -> partitionEntries.add(createEntry(sample, partition.table, partition.key)));
        requestEntries.add(createEntry(
                sample, sample.label().formatTables(), partitions.isEmpty() ? "" : partitions.getFirst().key));
    }

    private TopReport.Entry createEntry(RequestSampler.Sample sample, String table, String key) {
        return new TopReport.Entry(
                sample.label().getText(),
                table,
                key,
                sample.client().formatAddress(),
                ClientActivity.sanitizeText(sample.client().role),
                sample.requestCount() / elapsedSeconds,
                sample.costNanos() / 1e6 / elapsedSeconds,
                sample.durationMicros() / 1e6 / elapsedSeconds);
    }

    /** Null if the table has been dropped or truncated. */
    private @Nullable NamedPartition findPartition(byte[] rowKey) {
        Table table = tablesById.get(Partition.getTableId(rowKey));
        if (table == null) {
            return null;
        }
        List<Column> columns = table.getPartitionKey();
        String key = IntStream.range(0, columns.size())
                .mapToObj(index -> Json.formatPrefix(
                        columns.get(index).type(),
                        Partition.getKeyValue(rowKey, index, columns.size()),
                        ClientActivity.MAX_TEXT_LENGTH))
                .collect(Collectors.joining(", "));
        return new NamedPartition(table.toString(), ClientActivity.sanitizeText(key));
    }
}
