package io.rondo.workload.check;

import java.util.ArrayList;
import java.util.List;

/** Counts wrong answers and keeps the first few descriptions. Thread-safe. */
public final class Violations {
    private static final int MAX_EXAMPLE_COUNT = 20;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public synchronized void add(String description) {
        if (count++ < MAX_EXAMPLE_COUNT) {
            examples.add(description);
        }
    }

    public synchronized long getCount() {
        return count;
    }

    public synchronized List<String> getExamples() {
        return List.copyOf(examples);
    }
}
