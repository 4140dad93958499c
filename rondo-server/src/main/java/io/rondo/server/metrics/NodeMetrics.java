package io.rondo.server.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.rondo.cql.resend.ResendGuard;
import io.rondo.membership.ClusterReport;
import io.rondo.membership.Membership;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Event;
import io.rondo.server.loop.EventLoop;
import io.rondo.server.security.CertificateSummary;
import io.rondo.storage.Storage;
import io.rondo.storage.StorageMetric;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Gathers the metrics of a node when they are scraped. Thread-safe. */
public final class NodeMetrics {
    public static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

    private static final double MICROS_PER_SECOND = 1e6;
    private static final Map<Event, String> COMMAND_PATHS =
            Map.of(Event.COMMAND_FAST, "fast", Event.COMMAND_SLOW, "slow", Event.COMMAND_RECOVERED, "recovered");

    private final List<LoopMetrics> loops;
    private final Storage storage;
    private final Membership membership;
    private final ToLongFunction<Failure> refusalCounts;
    private final ToLongFunction<ResendGuard.Event> resendEventCounts;
    private final PrometheusRegistry jvmRegistry = new PrometheusRegistry();

    public NodeMetrics(
            List<LoopMetrics> loops,
            Storage storage,
            Membership membership,
            ToLongFunction<Failure> refusalCounts,
            ToLongFunction<ResendGuard.Event> resendEventCounts) {
        this.resendEventCounts = resendEventCounts;
        this.refusalCounts = refusalCounts;
        this.loops = loops;
        this.storage = storage;
        this.membership = membership;
        ProcessMetrics.builder().register(jvmRegistry);
        JvmMemoryMetrics.builder().register(jvmRegistry);
        JvmGarbageCollectorMetrics.builder().register(jvmRegistry);
    }

    /** All metrics in the Prometheus text format. A token reveals a short partition key, so hot tokens are optional. */
    public String scrape(NodeStatus status, Stream<MetricSnapshot> otherMetrics, boolean includesHotTokens)
            throws IOException {
        List<MetricSnapshot> snapshots = Stream.of(
                        jvmRegistry.scrape().stream(),
                        collectEngineMetrics(),
                        includesHotTokens ? Stream.of(collectHotTokens()) : Stream.<MetricSnapshot>empty(),
                        collectStorageMetrics(),
                        collectNodeMetrics(status),
                        Stream.ofNullable(status.certificate()).map(NodeMetrics::createExpiryGauge),
                        collectClusterMetrics(),
                        otherMetrics)
                .flatMap(Function.identity())
                .toList();
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(snapshots));
        return output.toString(UTF_8);
    }

    private Stream<MetricSnapshot> collectEngineMetrics() {
        CounterSnapshot.Builder transactions = CounterSnapshot.builder()
                .name("rondo_transactions")
                .help("Client writes that this node coordinated, by commit path.");
        COMMAND_PATHS.forEach((event, path) -> transactions.dataPoint(countEvent(event, Labels.of("path", path))));
        CounterSnapshot.Builder events =
                CounterSnapshot.builder().name("rondo_events").help("Events of the consensus protocol.");
        for (Event event : Event.values()) {
            events.dataPoint(countEvent(event, Labels.of("event", toLowerCase(event))));
        }
        CounterSnapshot.Builder refusals =
                CounterSnapshot.builder().name("rondo_refusals").help("Overloaded errors sent to clients, by reason.");
        for (Failure reason : Failure.values()) {
            if (reason.isOverload()) {
                refusals.dataPoint(CounterDataPointSnapshot.builder()
                        .labels(Labels.of("reason", reason.getLabel()))
                        .value((double) refusalCounts.applyAsLong(reason))
                        .build());
            }
        }
        CounterSnapshot.Builder resendChecks = CounterSnapshot.builder()
                .name("rondo_resend_checks")
                .help("Steps that decide whether a write is a driver's copy, by event.");
        for (ResendGuard.Event event : ResendGuard.Event.values()) {
            resendChecks.dataPoint(CounterDataPointSnapshot.builder()
                    .labels(Labels.of("event", toLowerCase(event)))
                    .value((double) resendEventCounts.applyAsLong(event))
                    .build());
        }
        HistogramSnapshot.Builder latency = HistogramSnapshot.builder()
                .name("rondo_request_duration_seconds")
                .help("Time from routing a request to its answer.");
        for (RequestKind kind : RequestKind.values()) {
            latency.dataPoint(LoopHistogram.merge(
                    mapLoops(loop -> loop.getLatencyMicros(kind)),
                    MICROS_PER_SECOND,
                    Labels.of("kind", toLowerCase(kind))));
        }
        return Stream.of(
                transactions.build(),
                events.build(),
                refusals.build(),
                resendChecks.build(),
                latency.build(),
                createHistogram("rondo_batch_size", "Commands in a transaction.", LoopMetrics::getBatchSizes),
                createHistogram(
                        "rondo_dependency_set_size",
                        "Pending dependencies of a transaction on its busiest token.",
                        LoopMetrics::getDependencyCounts),
                createGauge(
                        "rondo_max_dependency_set_size",
                        "The largest dependency set since the start.",
                        Collections.max(mapLoops(LoopMetrics::getMaxDependencyCount))));
    }

    private MetricSnapshot collectHotTokens() {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("rondo_hot_partition_requests_per_second")
                .help("Estimated request rates of the busiest tokens that this node coordinates.");
        loops.stream()
                .flatMap(loop -> loop.getHotTokens().getRates(EventLoop.getMonotonicMicros()).entrySet().stream())
                .sorted(Map.Entry.<Long, Double>comparingByValue().reversed())
                .limit(HotTokens.REPORTED_COUNT)
                .forEach(entry -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(Labels.of("token", entry.getKey().toString()))
                        .value(entry.getValue())
                        .build()));
        return gauge.build();
    }

    private Stream<MetricSnapshot> collectStorageMetrics() {
        return Stream.of(StorageMetric.values()).map(metric -> {
            String name = "rondo_" + toLowerCase(metric);
            long value = storage.getMetric(metric);
            return metric.isCounter()
                    ? createCounter(name, metric.getDescription(), value)
                    : createGauge(name, metric.getDescription(), (double) value);
        });
    }

    private static Stream<MetricSnapshot> collectNodeMetrics(NodeStatus status) {
        return Stream.of(
                createGauge(
                        "rondo_healthy",
                        "1 if the node serves and votes on all its ranges.",
                        status.isHealthy() ? 1 : 0),
                createCounter(
                        "rondo_replica_differences",
                        "Differences between replicas that the scrub found.",
                        status.replicaDifferenceCount()),
                createGauge(
                        "rondo_damaged_rows",
                        "1 while unreadable rows wait for their repair.",
                        status.hasDamagedRows() ? 1 : 0),
                createGauge(
                        "rondo_last_scrub_timestamp_seconds",
                        "The cluster time of the end of the last scrub pass, or 0.",
                        status.lastScrubMicros() / 1e6),
                createGauge("rondo_client_connections", "Open CQL connections.", status.clientConnectionCount()),
                createGauge(
                        "rondo_max_client_connections",
                        "The limit on open CQL connections.",
                        status.maxClientConnections()),
                createCounter(
                        "rondo_refused_client_connections",
                        "CQL connections refused at that limit.",
                        status.refusedConnectionCount()),
                createGauge("rondo_transactions_in_memory", "Transactions not yet evicted.", status.transactionCount()),
                createGauge(
                        "rondo_lagging_ranges",
                        "Ranges that this replica is catching up on.",
                        status.laggingRangeCount()),
                createGauge(
                        "rondo_clock_offset_seconds",
                        "How far the wall clock is ahead of calendar time.",
                        status.clockOffsetMicros() / MICROS_PER_SECOND));
    }

    private static MetricSnapshot createExpiryGauge(CertificateSummary certificate) {
        return createGauge(
                "rondo_certificate_expiry_timestamp_seconds",
                "The time at which the node's certificate or its issuer expires.",
                (double) certificate.expirySeconds());
    }

    private Stream<MetricSnapshot> collectClusterMetrics() {
        ClusterReport report = membership.createReport();
        if (report == null) {
            return Stream.empty();
        }
        long downCount =
                report.nodes().stream().filter(node -> !node.health().isUp()).count();
        return Stream.of(
                createGauge("rondo_epoch", "The newest topology epoch that this node knows.", report.epoch()),
                createGauge(
                        "rondo_nodes", "Nodes in the cluster.", report.nodes().size()),
                createGauge("rondo_nodes_down", "Nodes that this node considers down.", (double) downCount),
                createGauge(
                        "rondo_cluster_time_lag_seconds",
                        "How far cluster time is behind calendar time.",
                        report.clockLagMicros() / MICROS_PER_SECOND),
                createGauge("rondo_remaining_moves", "Replica moves not yet finished.", report.remainingMoveCount()));
    }

    private CounterDataPointSnapshot countEvent(Event event, Labels labels) {
        long count = loops.stream().mapToLong(loop -> loop.getEventCount(event)).sum();
        return CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) count)
                .build();
    }

    private MetricSnapshot createHistogram(String name, String help, Function<LoopMetrics, LoopHistogram> getter) {
        return HistogramSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(LoopHistogram.merge(mapLoops(getter), 1, Labels.EMPTY))
                .build();
    }

    private static MetricSnapshot createCounter(String name, String help, long value) {
        return CounterSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(
                        CounterDataPointSnapshot.builder().value((double) value).build())
                .build();
    }

    public static MetricSnapshot createGauge(String name, String help, double value) {
        return GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(GaugeDataPointSnapshot.builder().value(value).build())
                .build();
    }

    private <T> List<T> mapLoops(Function<LoopMetrics, T> getter) {
        return loops.stream().map(getter).toList();
    }

    private static String toLowerCase(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
