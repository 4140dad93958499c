package io.rondo.verify.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Collects the checkers' violations, and counts what they examined, so that a report shows a vacuous pass. */
final class Findings {
    private static final int MAX_EXAMPLES_PER_PROMISE = 5;
    private static final int MAX_REQUESTS_PER_EXAMPLE = 12;

    private final Map<Promise, Integer> checkedCounts = new EnumMap<>(Promise.class);
    private final Map<Promise, Integer> violationCounts = new EnumMap<>(Promise.class);
    private final List<Violation> examples = new ArrayList<>();

    void countChecked(Promise promise, int count) {
        checkedCounts.merge(promise, count, Integer::sum);
    }

    void addViolation(Promise promise, String message, Operation... evidence) {
        addViolation(promise, message, Stream.of(evidence).map(Operation::getId).toList());
    }

    void addViolation(Promise promise, String message, List<Long> requests) {
        if (violationCounts.merge(promise, 1, Integer::sum) <= MAX_EXAMPLES_PER_PROMISE) {
            List<Long> shown =
                    requests.stream().distinct().limit(MAX_REQUESTS_PER_EXAMPLE).toList();
            examples.add(new Violation(promise, message, shown));
        }
    }

    Map<Promise, Integer> getCheckedCounts() {
        return checkedCounts;
    }

    Map<Promise, Integer> getViolationCounts() {
        return violationCounts;
    }

    List<Violation> getExamples() {
        return examples;
    }
}
