package io.rondo.workload.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.workload.report.BenchReport;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerCountersTest {
    private static final Map<String, ServerCounters> BEFORE =
            Map.of("a", new ServerCounters(10, 100, 100), "b", new ServerCounters(10, 100, 100));

    @Test
    void parsesThePrometheusTextFormat() {
        assertThat(ServerCounters.parse("""
                # HELP process_cpu_seconds_total CPU time.
                process_cpu_seconds_total 1.5
                rondo_transactions_total{path="fast"} 1.0E7
                rondo_transactions_total{path="slow"} 2
                rondo_transactions_total{path="recovered"} 1.0
                """)).isEqualTo(new ServerCounters(1.5, 10_000_000, 10_000_003));
    }

    @Test
    void sumsTheIncreaseOverAllServers() {
        var after = Map.of("a", new ServerCounters(12, 190, 200), "b", new ServerCounters(14, 200, 200));

        assertThat(ServerCounters.summarize(BEFORE, after, 2, 1_000_000, 2))
                .isEqualTo(new BenchReport.Server(2, 2, 6.0, 3.0, 0.95));
    }

    @Test
    void omitsTheCpuTimeIfAServerRestarted() {
        var after = Map.of("a", new ServerCounters(12, 190, 200), "b", new ServerCounters(1, 5, 5));

        assertThat(ServerCounters.summarize(BEFORE, after, 2, 1_000_000, 2))
                .isEqualTo(new BenchReport.Server(2, 1, null, null, 0.9));
    }
}
