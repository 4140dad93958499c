package io.rondo.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rondo.server.config.Addresses;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The documentation, alert rules and dashboard against a running node. */
class MetricsIT {
    private static final Pattern METRIC_NAME = Pattern.compile("\\b(rondo|process|jvm)_[a-z_]+");

    @Test
    void nodeExportsEveryMetricThatProjectNamesAndLogsSlowRequests(@TempDir Path directory) throws IOException {
        Set<String> names = new TreeSet<>();
        for (String file : List.of("docs/metrics.md", "packaging/alerts.yaml", "packaging/dashboard.json")) {
            String text = Files.readString(Path.of(System.getProperty("rondo.home"), file));
            METRIC_NAME.matcher(text).results().map(MatchResult::group).forEach(names::add);
        }
        // SecurityIT checks this one, which needs TLS.
        names.remove("rondo_certificate_expiry_timestamp_seconds");
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 1 --set slow_request_ms=1");
            try (CqlSession session = cluster.connect(1)) {
                Runnable check = () -> await().atMost(TestCluster.TIMEOUT)
                        .untilAsserted(() -> assertThat(scrape(cluster))
                                .contains(names)
                                .containsPattern("rondo_transactions_total\\{path=\"fast\"} [1-9]"));

                new Counters(session).runUnderLoad(session, check);
                session.execute("CREATE KEYSPACE large WITH replication = {'class': 'NetworkTopologyStrategy'}");
                session.execute("CREATE TABLE large.notes (k int PRIMARY KEY, note text)");
                session.execute("INSERT INTO large.notes (k, note) VALUES (1, ?)", "secret".repeat(500_000));
            }
            assertThat(cluster.readLog(1))
                    .containsPattern(
                            "SlowRequests: latency_ms=\\d+ outcome=OK client=127[0-9.:]+ role=anonymous table=large.notes"
                                    + " token=-4069959284402364209 .* statement=INSERT INTO large.notes")
                    .doesNotContain("secret");
        }
    }

    @Test
    void loopbackNodeRefusesTheHostNameOfAWebPage(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 1");

            assertThat(requestStatus(cluster, "page.example:9180")).startsWith("HTTP/1.1 403");
            for (String host : List.of("localhost:9180", "[::1]:9180", cluster.getHost(1))) {
                assertThat(requestStatus(cluster, host)).startsWith("HTTP/1.1 200");
            }
        }
    }

    private static String requestStatus(TestCluster cluster, String hostHeader) throws IOException {
        try (Socket socket = new Socket(cluster.getHost(1), Addresses.ADMIN_PORT)) {
            String request = "GET /admin/status HTTP/1.1\r\nConnection: close\r\nHost: " + hostHeader + "\r\n\r\n";
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String scrape(TestCluster cluster) throws IOException {
        URL url =
                URI.create("http://" + cluster.getAdminAddress(1) + "/metrics").toURL();
        try (InputStream body = url.openConnection(Proxy.NO_PROXY).getInputStream()) {
            return new String(body.readAllBytes(), UTF_8);
        }
    }
}
