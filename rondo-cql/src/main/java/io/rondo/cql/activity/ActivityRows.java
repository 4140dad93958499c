package io.rondo.cql.activity;

import static java.util.Map.entry;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import java.util.Map;
import java.util.stream.Stream;

/** The rows of the {@code system_views} tables, as Java values by column name. */
public final class ActivityRows {
    private ActivityRows() {}

    public static Stream<Map<String, Object>> streamRows(String tableName, NodeActivity activity, boolean usesTls) {
        return switch (tableName) {
            case "clients" -> activity.streamClients().map(client -> describeClient(client, usesTls));
            case "queries" -> activity.describeRunningRequests().stream().map(ActivityRows::describeRequest);
            case "statements" ->
                activity.sumStatementStatistics().entrySet().stream()
                        .map(entry -> describeStatement(entry.getKey(), entry.getValue()));
            default -> throw new IllegalArgumentException("No view named " + tableName);
        };
    }

    private static Map<String, Object> describeClient(ClientActivity client, boolean usesTls) {
        return Map.ofEntries(
                entry("address", client.address.getAddress()),
                entry("port", client.address.getPort()),
                entry("hostname", client.getHost()),
                entry("username", client.role),
                entry("keyspace_name", client.keyspace),
                entry("connection_stage", client.stage),
                entry("driver_name", client.driverName),
                entry("driver_version", client.driverVersion),
                entry("protocol_version", ProtocolConstants.Version.V4),
                entry("ssl_enabled", usesTls),
                entry("request_count", client.totals.getRequestCount()),
                entry("error_count", client.totals.getErrorCount()),
                entry("total_micros", client.totals.getTotalMicros()));
    }

    private static Map<String, Object> describeRequest(TopReport.RunningRequest request) {
        return Map.of(
                "thread_id",
                request.id(),
                "running_micros",
                request.runningMicros(),
                "task",
                request.statement(),
                "table_names",
                request.table(),
                "client",
                request.client(),
                "username",
                request.role());
    }

    private static Map<String, Object> describeStatement(StatementLabel label, StatementStatistics statistics) {
        return Map.ofEntries(
                entry("statement", label.getText()),
                entry("table_names", label.formatTables()),
                entry("calls", statistics.getRequestCount()),
                entry("errors", statistics.getErrorCount()),
                entry("total_micros", statistics.getTotalMicros()),
                entry("p50_micros", statistics.getQuantileMicros(0.5)),
                entry("p99_micros", statistics.getQuantileMicros(0.99)),
                entry("p999_micros", statistics.getQuantileMicros(0.999)),
                entry("max_micros", statistics.getQuantileMicros(1)));
    }
}
