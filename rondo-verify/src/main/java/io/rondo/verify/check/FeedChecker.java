package io.rondo.verify.check;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.rondo.verify.history.Attempt;
import io.rondo.verify.history.Request;
import io.rondo.verify.history.Result;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Compares the output of {@code rondo changes} with the requests that were sent while the tables had a feed. */
public final class FeedChecker {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int MAX_VIOLATIONS = 20;

    private final List<String> violations = new ArrayList<>();
    private final Map<String, JsonNode> rowsByKey = new HashMap<>();
    private final Set<String> transactionIds = new HashSet<>();

    /** By request ID, or for the requests without one, by their partitions. */
    private final Map<String, Integer> countsByRequest = new HashMap<>();

    private FeedChecker() {}

    /** A message for each violation of order, atomicity or completeness. */
    public static List<String> findViolations(String feedOutput, List<Request> requests) throws IOException {
        FeedChecker checker = new FeedChecker();
        List<JsonNode> events = new ArrayList<>();
        for (String line : feedOutput.lines().toList()) {
            events.add(MAPPER.readTree(line));
            if (events.getLast().path("last").asBoolean()) {
                checker.checkTransaction(events);
                events.clear();
            }
        }
        if (!events.isEmpty()) {
            checker.violations.add("the feed ends within a transaction: " + events);
        }
        checker.checkCounts(requests);
        return checker.violations.stream().limit(MAX_VIOLATIONS).toList();
    }

    private void checkTransaction(List<JsonNode> events) {
        JsonNode first = events.getFirst();
        if (!transactionIds.add(first.path("transaction").asText())
                || events.size() != first.path("event_count").asInt()
                || events.stream().anyMatch(event -> !event.path("transaction").equals(first.path("transaction")))) {
            violations.add("the feed repeats or cuts a transaction: " + events);
        }
        if (first.path("key").isNull()) {
            return;
        }
        for (JsonNode event : events) {
            JsonNode previous = rowsByKey.put(event.path("table").asText() + event.path("key"), event.path("after"));
            if (previous != null && !previous.equals(event.path("before"))) {
                violations.add("the feed has the row " + previous + ", and then " + event);
            }
        }
        countsByRequest.merge(
                first.hasNonNull("request_id")
                        ? first.path("request_id").asText()
                        : formatPartitions(events.stream()
                                .map(event -> event.path("key").path("id").asLong())
                                .toList()),
                1,
                Integer::sum);
    }

    private void checkCounts(List<Request> requests) {
        Map<String, List<Request>> writesByName = requests.stream()
                .filter(request -> !request.isRead() && request.phase() != Request.Phase.SETUP)
                .collect(Collectors.groupingBy(request ->
                        Objects.toString(request.requestId(), formatPartitions(listWrittenPartitions(request)))));
        Set<String> names = new TreeSet<>(writesByName.keySet());
        names.addAll(countsByRequest.keySet());
        for (String name : names) {
            List<Request> writes = writesByName.getOrDefault(name, List.of());
            long minCount = writes.stream().filter(FeedChecker::isApplied).count();
            long maxCount =
                    minCount + writes.stream().filter(FeedChecker::isUnresolved).count();
            int count = countsByRequest.getOrDefault(name, 0);
            if (count < minCount || count > maxCount) {
                violations.add("the feed has %d transactions of %s, expected %d to %d"
                        .formatted(count, name, minCount, maxCount));
            }
        }
    }

    /** A transaction on registers can have conditions on further partitions. The key of a register starts with its partition. */
    private static List<Long> listWrittenPartitions(Request request) {
        Set<String> testedOnly = new HashSet<>();
        request.expected().keySet().forEach(key -> testedOnly.add(key.split("\\D", 2)[0]));
        request.written().keySet().forEach(key -> testedOnly.remove(key.split("\\D", 2)[0]));
        return request.partitions().stream()
                .filter(partition -> !testedOnly.contains(partition.toString()))
                .toList();
    }

    private static boolean isApplied(Request request) {
        return request.attempts().stream().anyMatch(attempt -> attempt.result() == Result.APPLIED);
    }

    private static boolean isUnresolved(Request request) {
        return request.attempts().stream().noneMatch(attempt -> attempt.result().isFinal())
                && request.attempts().stream().anyMatch(Attempt::mayHaveExecuted);
    }

    private static String formatPartitions(List<Long> partitions) {
        return "the partitions " + new TreeSet<>(partitions);
    }
}
