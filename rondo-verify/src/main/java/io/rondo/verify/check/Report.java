package io.rondo.verify.check;

import io.rondo.verify.history.Result;
import java.util.List;
import java.util.Map;

/**
 * The verdict on one history.
 *
 * @param attemptCounts the number of attempts with each result
 * @param unservedCount the number of requests that failed although no fault justified it
 * @param checkedCounts how many cases each promise was checked on
 * @param examples the first few violations of each promise
 */
public record Report(
        String scenario,
        long seed,
        int faultCount,
        int requestCount,
        Map<Result, Long> attemptCounts,
        int unservedCount,
        Map<Promise, Integer> checkedCounts,
        Map<Promise, Integer> violationCounts,
        List<Violation> examples) {

    public boolean isPassed() {
        return violationCounts.isEmpty();
    }
}
