package io.rondo.workload.check;

import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts wrong answers. The first few are kept, and logged at once in case the run ends without a report. Thread-safe. */
public final class Violations {
    private static final Logger LOGGER = LoggerFactory.getLogger(Violations.class);
    private static final int MAX_EXAMPLE_COUNT = 20;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void add(String description) {
        if (count++ < MAX_EXAMPLE_COUNT) {
            examples.add(description);
            LOGGER.error("Wrong answer: {}", description);
        }
    }

    public synchronized long getCount() {
        return count;
    }

    public synchronized List<String> getExamples() {
        return List.copyOf(examples);
    }
}
