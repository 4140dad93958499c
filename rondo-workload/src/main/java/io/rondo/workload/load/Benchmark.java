package io.rondo.workload.load;

import com.datastax.oss.driver.internal.core.util.concurrent.CompletableFutures;
import io.rondo.workload.report.BenchReport;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One run of a workload: set-up, warm-up, measurement and the final check. */
public final class Benchmark {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The state of the servers and of this process at one end of the measured interval. */
    private record Sample(
            Instant time, Duration generatorCpu, CompletableFuture<Map<String, ServerCounters>> servers) {}

    private final ConnectionOptions connectionOptions;
    private final LoadOptions loadOptions;
    private final Workload workload;
    private final BenchListener listener;
    private final List<Worker> workers = new ArrayList<>();
    private final List<Measurements> measurements = new ArrayList<>();

    public Benchmark(
            ConnectionOptions connectionOptions, LoadOptions loadOptions, Workload workload, BenchListener listener) {
        this.connectionOptions = connectionOptions;
        this.loadOptions = loadOptions;
        this.workload = workload;
        this.listener = listener;
    }

    /** Blocks until the run has ended. Wrong answers and failed requests are in the report; other failures throw. */
    public BenchReport run() {
        try (Cluster cluster = Cluster.connect(connectionOptions, loadOptions.sessionCount(), listener);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build();
                Pacer pacer = new Pacer(workers)) {
            workload.setUp(cluster);
            List<InetAddress> nodes = cluster.getNodeAddresses();
            // The first request loads the HTTP client's classes, which must not happen during the measurement.
            takeSample(http, nodes).servers().join();
            List<Supplier<@Nullable Operation>> sources = cluster.getConnections().stream()
                    .map(workload::newOperationSource)
                    .toList();

            Schedule schedule = Schedule.startNow(loadOptions);
            StallDetector stallDetector = new StallDetector(schedule.measurementStartNanos());
            startWorkers(cluster.getConnections(), sources, schedule, stallDetector);
            if (loadOptions.isOpenLoop()) {
                pacer.start();
            }
            CompletableFuture<Long> completion = combineCompletions();
            recordTimeline(schedule, schedule.startNanos(), schedule.measurementStartNanos(), completion);
            Sample before = takeSample(http, nodes);
            List<BenchReport.Second> timeline =
                    recordTimeline(schedule, schedule.measurementStartNanos(), schedule.endNanos(), completion);
            Sample after = takeSample(http, nodes);
            long completionNanos = CompletableFutures.getUninterruptibly(completion);
            // A closed loop ends early only if the workload runs out of operations.
            long endNanos = loadOptions.isOpenLoop()
                    ? schedule.endNanos()
                    : Math.clamp(completionNanos, schedule.measurementStartNanos(), schedule.endNanos());
            double seconds = (endNanos - schedule.measurementStartNanos()) / 1e9;

            workload.checkFinalState(cluster);
            BenchReport.OperationSummary total = Measurements.summarizeTotal(measurements, seconds);
            int serverCount = connectionOptions.serverPids().isEmpty()
                    ? nodes.size()
                    : connectionOptions.serverPids().size();
            return new BenchReport(
                    workload.getName(),
                    before.time().toEpochMilli(),
                    seconds,
                    total,
                    Measurements.summarizeTypes(measurements, seconds),
                    Measurements.countErrors(measurements),
                    stallDetector.getLongestStallNanos(endNanos) / 1e6,
                    ServerCounters.summarize(
                            before.servers().join(),
                            after.servers().join(),
                            serverCount,
                            total.successCount(),
                            seconds),
                    summarizeGenerator(after.generatorCpu().minus(before.generatorCpu()), total.successCount()),
                    workload.getViolations().getCount(),
                    workload.getViolations().getExamples(),
                    timeline);
        }
    }

    private void startWorkers(
            List<Connection> connections,
            List<Supplier<@Nullable Operation>> sources,
            Schedule schedule,
            StallDetector stallDetector) {
        int count = connections.size();
        for (int index = 0; index < count; index++) {
            Connection connection = connections.get(index);
            measurements.add(new Measurements(schedule, stallDetector));
            workers.add(new Worker(
                    new Worker.Transport(connection.getEventLoop(), connection::send),
                    sources.get(index),
                    schedule,
                    measurements.getLast(),
                    (loadOptions.concurrency() + index) / count,
                    (double) loadOptions.ratePerSecond() / count));
        }
        workers.forEach(Worker::wakeUp);
    }

    /** Completes with the time at which the last worker finished. */
    private CompletableFuture<Long> combineCompletions() {
        return workers.stream()
                .map(Worker::getCompletion)
                .reduce((first, second) -> first.thenCombine(second, Math::max))
                .orElseThrow();
    }

    private List<BenchReport.Second> recordTimeline(
            Schedule schedule, long fromNanos, long toNanos, CompletableFuture<Long> completion) {
        List<BenchReport.Second> timeline = new ArrayList<>();
        for (long startNanos = fromNanos; startNanos < toNanos; startNanos += SECOND_NANOS) {
            long waitNanos = Math.min(startNanos + SECOND_NANOS, toNanos) - System.nanoTime();
            boolean finished = CompletableFutures.getUninterruptibly(
                    completion.thenApply(_ -> true).completeOnTimeout(false, waitNanos, TimeUnit.NANOSECONDS));
            int index = (int) Math.floorDiv(startNanos - schedule.measurementStartNanos(), SECOND_NANOS);
            timeline.add(Measurements.sampleSecond(index, measurements));
            listener.onSecond(timeline.getLast());
            if (finished) {
                break;
            }
        }
        return timeline;
    }

    private Sample takeSample(HttpClient http, List<InetAddress> nodes) {
        List<Long> pids = connectionOptions.serverPids();
        return new Sample(
                Instant.now(),
                ProcessHandle.current().info().totalCpuDuration().orElseThrow(),
                pids.isEmpty()
                        ? ServerCounters.scrapeNodes(http, nodes)
                        : CompletableFuture.completedFuture(ServerCounters.readProcesses(pids)));
    }

    private BenchReport.Generator summarizeGenerator(Duration cpuTime, long operationCount) {
        return new BenchReport.Generator(
                loadOptions.sessionCount(),
                loadOptions.concurrency(),
                loadOptions.isOpenLoop() ? loadOptions.ratePerSecond() : null,
                operationCount > 0 ? cpuTime.toNanos() / 1e3 / operationCount : null,
                loadOptions.isOpenLoop() ? Measurements.summarizeSendLag(measurements) : null);
    }
}
