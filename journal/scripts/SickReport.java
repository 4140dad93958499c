import io.rondo.workload.report.BenchReport;
import io.rondo.workload.report.HistogramLog;
import io.rondo.workload.report.LatencyHistograms;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Collectors;

/**
 * Summarizes the faults of one run for sick-nodes.md. Arguments: a file with lines of "EPOCH_SECONDS NAME DURATION_SECONDS", then files
 * of 'bench --histogram-log'. Prints the CAS p99 of the 30 s before each fault and from its second second on, the slowest request and
 * the errors, and then each second's CAS p99, with the slowest request if that exceeds 100 ms, and the errors. Latencies are in ms.
 */
public class SickReport {
    private static final int NORMAL_SECONDS = 30;
    private static final int RECOVERY_SECONDS = 5;

    public static void main(String[] arguments) throws Exception {
        for (String log : List.of(arguments).subList(1, arguments.length)) {
            System.out.println(log);
            NavigableMap<Long, LatencyHistograms> seconds = HistogramLog.mergeFiles(List.of(Path.of(log)));
            long previousEnd = 0;
            double normalMillis = 0;
            for (String line : Files.readAllLines(Path.of(arguments[0])).stream().sorted().toList()) {
                String[] fields = line.split(" ");
                long start = (long) Double.parseDouble(fields[0]);
                long end = start + Long.parseLong(fields[2]);
                if (start > previousEnd) {
                    normalMillis = summarize(seconds.subMap(Math.max(previousEnd, start - NORMAL_SECONDS) - 1, start - 1))
                            .conditionalLatency()
                            .p99Millis();
                }
                previousEnd = end + RECOVERY_SECONDS;
                Map<Long, LatencyHistograms> whole = seconds.subMap(start - 1, previousEnd);
                System.out.printf(
                        "%-9s normal=%.1f fault=%.1f slowest=%.0f errors=%d | %s%n",
                        fields[1],
                        normalMillis,
                        summarize(seconds.subMap(start + 1, end)).conditionalLatency().p99Millis(),
                        summarize(whole).latency().maxMillis(),
                        summarize(whole).errorCount(),
                        whole.values().stream().map(SickReport::formatSecond).collect(Collectors.joining(" ")));
            }
        }
    }

    private static String formatSecond(LatencyHistograms histograms) {
        BenchReport.Second second = histograms.summarize(0);
        return Math.round(second.conditionalLatency().p99Millis())
                + (second.latency().maxMillis() > 100 ? "/" + Math.round(second.latency().maxMillis()) : "")
                + (second.errorCount() > 0 ? "!" + second.errorCount() : "");
    }

    private static BenchReport.Second summarize(Map<Long, LatencyHistograms> seconds) {
        LatencyHistograms sum = LatencyHistograms.createEmpty(HistogramLog.SIGNIFICANT_DIGITS);
        seconds.values().forEach(sum::add);
        return sum.summarize(0);
    }
}
