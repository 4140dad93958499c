package io.rondo.workload.diorama;

import io.rondo.workload.load.LoadOptions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The relative weights of the operations. */
public record Mix(int read, int slice, int write, int cas) {
    public static final Mix DEFAULT = new Mix(50, 10, 25, 15);

    private static final Pattern ENTRY = Pattern.compile("\\s*(read|slice|write|cas)\\s*(?:=\\s*(\\d{1,6})\\s*)?");

    public Mix {
        for (int weight : List.of(read, slice, write, cas)) {
            LoadOptions.requireRange("weight of an operation", weight, 0, 1_000_000);
        }
        LoadOptions.requireRange("sum of the weights", (long) read + slice + write + cas, 1, 4_000_000);
    }

    /** Parses a list such as {@code read=90,cas=10}. A name without a weight has weight 1. */
    public static Mix parse(String text) {
        Map<String, Integer> weights = new HashMap<>();
        for (String entry : text.split(",", -1)) {
            Matcher matcher = ENTRY.matcher(entry);
            if (!matcher.matches()
                    || weights.put(matcher.group(1), matcher.group(2) == null ? 1 : Integer.parseInt(matcher.group(2)))
                            != null) {
                throw new IllegalArgumentException("Invalid mix entry '" + entry
                        + "': expected NAME or NAME=WEIGHT, with each of read, slice, write and cas at most once");
            }
        }
        return new Mix(
                weights.getOrDefault("read", 0),
                weights.getOrDefault("slice", 0),
                weights.getOrDefault("write", 0),
                weights.getOrDefault("cas", 0));
    }

    int getTotalWeight() {
        return read + slice + write + cas;
    }
}
