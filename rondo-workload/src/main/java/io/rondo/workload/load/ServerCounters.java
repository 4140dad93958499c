package io.rondo.workload.load;

import io.rondo.workload.report.BenchReport;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The cumulative counters of one server process. */
record ServerCounters(double cpuSeconds, double fastPathCount, double transactionCount) {
    private static final int METRICS_PORT = 9180;
    private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(2);

    /** Reads the metrics of each node. Nodes that do not answer are left out. */
    static CompletableFuture<Map<String, ServerCounters>> scrapeNodes(HttpClient http, List<InetAddress> addresses) {
        Map<String, ServerCounters> counters = new ConcurrentHashMap<>();
        CompletableFuture<?>[] scrapes = addresses.stream()
                .map(address -> address instanceof Inet6Address
                        ? "[" + address.getHostAddress() + "]"
                        : address.getHostAddress())
                .map(host -> http.sendAsync(newRequest(host), HttpResponse.BodyHandlers.ofString())
                        .thenAccept(response -> {
                            if (response.statusCode() == 200) {
                                counters.put(host, parse(response.body()));
                            }
                        }))
                .toArray(CompletableFuture[]::new);
        return CompletableFuture.allOf(scrapes).handle((_, _) -> counters);
    }

    /** Reads the CPU time of local processes. Processes that have exited are left out. */
    static Map<String, ServerCounters> readProcesses(List<Long> pids) {
        Map<String, ServerCounters> counters = new HashMap<>();
        for (long pid : pids) {
            ProcessHandle.of(pid)
                    .flatMap(process -> process.info().totalCpuDuration())
                    .ifPresent(cpu -> counters.put("pid " + pid, new ServerCounters(cpu.toNanos() / 1e9, 0, 0)));
        }
        return counters;
    }

    /** Parses the Prometheus text format. */
    static ServerCounters parse(String metrics) {
        return new ServerCounters(
                sumSamples(metrics, "process_cpu_seconds_total", ""),
                sumSamples(metrics, "rondo_transactions_total{", "path=\"fast\""),
                sumSamples(metrics, "rondo_transactions_total{", ""));
    }

    /**
     * Summarizes the servers that are in both samples and whose counters did not go back. CPU per operation is given
     * only if that is true of all {@code serverCount} servers, because a partial sum would understate it.
     */
    static BenchReport.Server summarize(
            Map<String, ServerCounters> before,
            Map<String, ServerCounters> after,
            int serverCount,
            long operationCount,
            double seconds) {
        int sampledCount = 0;
        double cpuSeconds = 0;
        double fastPathCount = 0;
        double transactionCount = 0;
        for (Map.Entry<String, ServerCounters> entry : after.entrySet()) {
            ServerCounters first = before.get(entry.getKey());
            ServerCounters last = entry.getValue();
            if (first != null
                    && last.cpuSeconds >= first.cpuSeconds
                    && last.transactionCount >= first.transactionCount) {
                sampledCount++;
                cpuSeconds += last.cpuSeconds - first.cpuSeconds;
                fastPathCount += last.fastPathCount - first.fastPathCount;
                transactionCount += last.transactionCount - first.transactionCount;
            }
        }
        boolean hasCpu = sampledCount == serverCount && operationCount > 0 && cpuSeconds > 0;
        return new BenchReport.Server(
                serverCount,
                sampledCount,
                hasCpu ? cpuSeconds * 1e6 / operationCount : null,
                hasCpu ? cpuSeconds / seconds : null,
                transactionCount > 0 ? fastPathCount / transactionCount : null);
    }

    private static HttpRequest newRequest(String host) {
        return HttpRequest.newBuilder(URI.create("http://" + host + ":" + METRICS_PORT + "/metrics"))
                .timeout(SCRAPE_TIMEOUT)
                .build();
    }

    private static double sumSamples(String metrics, String prefix, String label) {
        return metrics.lines()
                .filter(line -> line.startsWith(prefix) && line.contains(label))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }
}
