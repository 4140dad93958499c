package io.rondo.simulator.load;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The values of one argument of the form {@code NAME:KEY=VALUE,...}. A name is a kind, and optionally digits. */
final class Options {
    /** The name of the arguments that have none. */
    static final String CLUSTER = "cluster";

    private final String name;
    private final Map<String, String> values = new LinkedHashMap<>();
    private final Set<String> readKeys = new HashSet<>();

    private Options(String name) {
        this.name = name;
    }

    /** Later values replace earlier ones. The first entry is {@link #CLUSTER}. */
    static List<Options> parseArguments(String arguments) {
        Map<String, Options> optionsByName = new LinkedHashMap<>(Map.of(CLUSTER, new Options(CLUSTER)));
        for (String argument : arguments.strip().split("\\s+", -1)) {
            int colonIndex = argument.indexOf(':');
            Options options = optionsByName.computeIfAbsent(
                    colonIndex < 0 ? CLUSTER : argument.substring(0, colonIndex), Options::new);
            for (String entry : argument.substring(colonIndex + 1).split(",", -1)) {
                String[] parts = entry.split("=", -1);
                if (parts.length != 2) {
                    throw new IllegalArgumentException("expected a preset or KEY=VALUE, but got '" + entry + "'");
                }
                options.values.put(parts[0], parts[1]);
            }
        }
        return List.copyOf(optionsByName.values());
    }

    String getName() {
        return name;
    }

    String getKind() {
        return name.replaceAll("\\d+$", "");
    }

    String getText(String key, String defaultValue) {
        readKeys.add(key);
        return values.getOrDefault(key, defaultValue);
    }

    double getDouble(String key, double defaultValue) {
        return Double.parseDouble(getText(key, Double.toString(defaultValue)));
    }

    int getInt(String key, int defaultValue) {
        return Integer.parseInt(getText(key, Integer.toString(defaultValue)));
    }

    /** Converts a value in seconds. */
    long getSecondsAsMicros(String key, double defaultSeconds) {
        return Math.round(getDouble(key, defaultSeconds) * 1e6);
    }

    /** Converts a value in milliseconds. */
    long getMillisAsMicros(String key, double defaultMillis) {
        return Math.round(getDouble(key, defaultMillis) * 1e3);
    }

    List<String> getList(String key, String defaultValue) {
        return Arrays.asList(getText(key, defaultValue).split("\\+", -1));
    }

    void rejectUnreadKeys() {
        if (!readKeys.containsAll(values.keySet())) {
            throw new IllegalArgumentException(
                    "%s has the keys %s, but accepts only %s".formatted(name, values.keySet(), readKeys));
        }
    }
}
