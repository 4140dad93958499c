package io.rondo.server.admin;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.rondo.cql.activity.NodeActivity;
import io.rondo.cql.activity.RequestTotals;
import io.rondo.cql.activity.TopCollector;
import io.rondo.cql.activity.TopReport;
import io.rondo.cql.schema.Schema;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/** Serves {@code admin top}, {@code admin kill} and the metrics by table for one node. Thread-safe. */
public record ActivityService(NodeActivity activity, Supplier<Schema> schema) {
    /** The body of {@code POST /admin/top}. */
    public record TopRequest(int seconds, int limit) {
        public static final int MAX_SECONDS = 30;
        public static final int MAX_LIMIT = 1000;

        public TopRequest {
            if (seconds < 1 || seconds > MAX_SECONDS || limit < 1 || limit > MAX_LIMIT) {
                throw new IllegalArgumentException(
                        "expected seconds from 1 to %d and a limit from 1 to %d, but got %d and %d"
                                .formatted(MAX_SECONDS, MAX_LIMIT, seconds, limit));
            }
        }
    }

    /** The body of {@code POST /admin/kill}. {@code target} is the address of a client, or else the ID of a running request. */
    public record KillRequest(String target, boolean isClient) {}

    TopReport collectTop(TopRequest request) throws InterruptedIOException {
        try {
            return TopCollector.collectReport(activity, schema, Duration.ofSeconds(request.seconds), request.limit);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the sampling was interrupted");
        }
    }

    NodeActivity.KillResult killTarget(KillRequest request) {
        NodeActivity.KillResult result =
                request.isClient ? activity.killClient(request.target) : activity.killRequest(request.target);
        if (result.killedRequestCount() + result.closedConnectionCount() > 0) {
            LoggerFactory.getLogger(ActivityService.class)
                    .info("An operator has killed {}: {}", request.target, result);
        }
        return result;
    }

    /** Omits the system tables, and those that have been dropped. */
    Stream<MetricSnapshot> collectTableMetrics() {
        Schema current = schema.get();
        Map<NodeActivity.TableAccess, RequestTotals> totals = activity.sumTableTotals();
        totals.keySet()
                .removeIf(access -> current.findTable(
                                access.table().keyspace(), access.table().name())
                        == null);
        return Stream.of(
                createCounter("rondo_table_requests", "Requests that this node coordinated, by table.", totals, sum ->
                        (double) sum.getRequestCount()),
                createCounter("rondo_table_errors", "Requests that got an error, by table.", totals, sum ->
                        (double) sum.getErrorCount()),
                createCounter(
                        "rondo_table_request_seconds",
                        "The sum of the latencies of the requests, by table.",
                        totals,
                        sum -> (double) sum.getTotalMicros() / 1e6));
    }

    private static MetricSnapshot createCounter(
            String name,
            String help,
            Map<NodeActivity.TableAccess, RequestTotals> totals,
            ToDoubleFunction<RequestTotals> getValue) {
        CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
        totals.forEach((access, sum) -> counter.dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder()
                .labels(Labels.of(
                        "keyspace",
                        access.table().keyspace(),
                        "table",
                        access.table().name(),
                        "kind",
                        access.isRead() ? "read" : "write"))
                .value(getValue.applyAsDouble(sum))
                .build()));
        return counter.build();
    }
}
