package io.rondo.workload.load;

import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.internal.core.util.concurrent.CompletableFutures;
import io.rondo.workload.report.BenchReport;
import io.rondo.workload.report.LatencyHistograms;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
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

    /** Blocks until the run has ended. The report has wrong answers, failed requests and a failed final check. */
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
            List<Supplier<Operation>> sources = cluster.getConnections().stream()
                    .map(connection -> workload.newOperationSource(
                            connection, new SplittableRandom(new SecureRandom().nextLong())))
                    .toList();

            Schedule schedule = Schedule.startNow(loadOptions);
            StallDetector stallDetector = new StallDetector(schedule.measurementStartNanos());
            startWorkers(cluster.getConnections(), sources, schedule, stallDetector);
            if (loadOptions.isOpenLoop()) {
                pacer.start();
            }

            recordTimeline(schedule, schedule.startNanos(), schedule.measurementStartNanos());
            Sample before = takeSample(http, nodes);
            List<BenchReport.Second> timeline =
                    recordTimeline(schedule, schedule.measurementStartNanos(), schedule.endNanos());
            Sample after = takeSample(http, nodes);
            workers.forEach(worker -> CompletableFutures.getUninterruptibly(worker.getCompletion()));
            double seconds = loadOptions.duration().toNanos() / 1e9;

            BenchReport.IncompleteCheck incompleteCheck = checkFinalState(cluster);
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
                    stallDetector.getLongestStallNanos(schedule.endNanos()) / 1e6,
                    ServerCounters.summarize(
                            before.servers().join(),
                            after.servers().join(),
                            serverCount,
                            total.successCount(),
                            seconds),
                    summarizeGenerator(after.generatorCpu().minus(before.generatorCpu()), total.successCount()),
                    workload.getViolations().getCount(),
                    workload.getViolations().getExamples(),
                    incompleteCheck,
                    timeline);
        }
    }

    /** Returns null if the check has read everything. */
    private BenchReport.@Nullable IncompleteCheck checkFinalState(Cluster cluster) {
        try {
            workload.checkFinalState(cluster);
            return null;
        } catch (IncompleteStepException e) {
            return new BenchReport.IncompleteCheck(e.getRemainingCount(), String.valueOf(e.getMessage()));
        } catch (DriverException | IllegalStateException e) {
            return new BenchReport.IncompleteCheck(null, String.valueOf(e.getMessage()));
        }
    }

    private void startWorkers(
            List<Connection> connections,
            List<Supplier<Operation>> sources,
            Schedule schedule,
            StallDetector stallDetector) {
        int count = connections.size();
        for (int index = 0; index < count; index++) {
            measurements.add(new Measurements(schedule, stallDetector));
            workers.add(new Worker(
                    connections.get(index).getTransport(),
                    sources.get(index),
                    schedule,
                    measurements.getLast(),
                    listener,
                    (loadOptions.concurrency() + index) / count,
                    (double) loadOptions.ratePerSecond() / count));
        }
        workers.forEach(Worker::wakeUp);
    }

    /** Sleeps until {@code timeNanos}, and then throws the failure of a worker if there is one. */
    private void waitUntil(long timeNanos) {
        while (System.nanoTime() < timeNanos) {
            LockSupport.parkNanos(timeNanos - System.nanoTime());
            if (Thread.currentThread().isInterrupted()) {
                throw new CancellationException("The benchmark's thread was interrupted");
            }
        }
        workers.stream()
                .map(Worker::getCompletion)
                .filter(CompletableFuture::isDone)
                .forEach(CompletableFutures::getUninterruptibly);
    }

    private List<BenchReport.Second> recordTimeline(Schedule schedule, long fromNanos, long toNanos) {
        List<BenchReport.Second> timeline = new ArrayList<>();
        for (long startNanos = fromNanos; startNanos < toNanos; startNanos += SECOND_NANOS) {
            waitUntil(Math.min(startNanos + SECOND_NANOS, toNanos));
            int index = (int) Math.floorDiv(startNanos - schedule.measurementStartNanos(), SECOND_NANOS);
            LatencyHistograms histograms = Measurements.takeRecentLatencies(measurements);
            timeline.add(histograms.summarize(index));
            listener.onSecond(timeline.getLast(), histograms);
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
