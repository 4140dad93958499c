package io.rondo.cql.activity;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The most expensive statements, partitions and clients of one or more nodes, and their longest running requests.
 *
 * @param expensiveRequests by the cost of one request. A greedy client is throttled, so its total cost can be low.
 */
public record TopReport(
        List<Entry> statements,
        List<Entry> partitions,
        List<Entry> clients,
        List<Entry> expensiveRequests,
        List<RunningRequest> runningRequests) {
    /**
     * The load of one statement, partition or client. The fields that do not identify it name the largest contributor to its cost.
     *
     * @param key the values of the partition key; empty for a scan
     * @param costMillisPerSecond estimated CPU time
     * @param activeCount the average number of running requests
     */
    public record Entry(
            String statement,
            String table,
            String key,
            String client,
            String role,
            double requestsPerSecond,
            double costMillisPerSecond,
            double activeCount) {
        double computeCostPerRequest() {
            return costMillisPerSecond / requestsPerSecond;
        }

        Entry addLoad(Entry other) {
            return new Entry(
                    statement,
                    table,
                    key,
                    client,
                    role,
                    requestsPerSecond + other.requestsPerSecond,
                    costMillisPerSecond + other.costMillisPerSecond,
                    activeCount + other.activeCount);
        }
    }

    /** A request, whose {@code id} is the argument of {@code admin kill --request}. */
    public record RunningRequest(
            String id, long runningMicros, String client, String role, String table, String statement) {}

    /** Adds up the equal entries of {@code reports}, and keeps the first {@code limit} of each list. */
    public static TopReport mergeReports(Collection<TopReport> reports, int limit) {
        return new TopReport(
                rankEntries(
                        reports.stream().flatMap(report -> report.statements.stream()),
                        entry -> List.of(entry.statement, entry.table),
                        limit),
                rankEntries(
                        reports.stream().flatMap(report -> report.partitions.stream()),
                        entry -> List.of(entry.table, entry.key),
                        limit),
                rankEntries(
                        reports.stream().flatMap(report -> report.clients.stream()),
                        entry -> List.of(entry.client),
                        limit),
                sumContributors(reports.stream().flatMap(report -> report.expensiveRequests.stream()))
                        .sorted(Comparator.comparingDouble(Entry::computeCostPerRequest)
                                .reversed())
                        .limit(limit)
                        .toList(),
                reports.stream()
                        .flatMap(report -> report.runningRequests.stream())
                        .sorted(Comparator.comparingLong(RunningRequest::runningMicros)
                                .reversed())
                        .limit(limit)
                        .toList());
    }

    private static List<Entry> rankEntries(
            Stream<Entry> entries, Function<Entry, List<String>> getIdentity, int limit) {
        return sumEntries(sumContributors(entries), getIdentity).limit(limit).toList();
    }

    private static Stream<Entry> sumContributors(Stream<Entry> entries) {
        return sumEntries(entries, entry -> List.of(entry.statement, entry.table, entry.key, entry.client));
    }

    /** Returns the sums by descending cost. Each has the names of its first entry. */
    private static Stream<Entry> sumEntries(Stream<Entry> entries, Function<Entry, List<String>> getIdentity) {
        return entries.collect(Collectors.toMap(getIdentity, entry -> entry, Entry::addLoad)).values().stream()
                .sorted(Comparator.comparingDouble(Entry::costMillisPerSecond).reversed());
    }
}
