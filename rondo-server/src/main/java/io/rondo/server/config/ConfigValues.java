package io.rondo.server.config;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Untyped configuration values, each with the file and line, or flag, that set it. */
public final class ConfigValues {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,18}) ?(|KiB|MiB|GiB|TiB)");
    private static final List<String> SIZE_UNITS = List.of("", "KiB", "MiB", "GiB", "TiB");

    /** @param baseDirectory against which a relative path is resolved */
    private record Entry(String text, String origin, Path baseDirectory) {}

    private final Map<String, Entry> entries = new LinkedHashMap<>();
    private final Set<String> knownKeys = new TreeSet<>();

    /** Adds the keys of a YAML mapping, whose values are scalars or lists of scalars. */
    public void load(Path file) throws IOException {
        Path baseDirectory = requireNonNull(file.toAbsolutePath().getParent());
        try (JsonParser parser = new YAMLFactory().createParser(Files.readAllBytes(file))) {
            parser.enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);
            JsonToken first = parser.nextToken();
            if (first != null && first != JsonToken.START_OBJECT) {
                throw new ConfigException(locate(file, parser.currentTokenLocation()) + ": expected 'key: value'");
            }
            while (parser.nextToken() == JsonToken.FIELD_NAME) {
                String key = parser.currentName();
                String origin = locate(file, parser.currentTokenLocation());
                entries.put(key, new Entry(readValue(parser, origin + ": " + key), origin, baseDirectory));
            }
            if (parser.nextToken() != null) {
                throw new ConfigException(locate(file, parser.currentTokenLocation()) + ": expected one YAML document");
            }
        } catch (JsonProcessingException e) {
            throw new ConfigException(locate(file, e.getLocation()) + ": " + e.getOriginalMessage());
        }
    }

    /** Sets {@code key} from the command line, overriding the file. */
    public void override(String key, String text) {
        entries.put(key, new Entry(text, "command line", Path.of("").toAbsolutePath()));
    }

    /** @param parser throws {@link IllegalArgumentException} with a description of the expected value */
    <T> Optional<T> find(String key, Function<String, T> parser) {
        knownKeys.add(key);
        Entry entry = entries.get(key);
        if (entry == null) {
            return Optional.empty();
        }
        try {
            return Optional.of(parser.apply(entry.text()));
        } catch (IllegalArgumentException e) {
            throw new ConfigException(
                    "%s: %s is '%s': %s".formatted(entry.origin(), key, entry.text(), e.getMessage()));
        }
    }

    Optional<String> findText(String key) {
        return find(key, text -> {
            checkValue(!text.isBlank(), "expected a value");
            return text;
        });
    }

    Optional<Path> findPath(String key) {
        return findText(key)
                .flatMap(_ -> find(key, text -> {
                    checkValue(!text.startsWith("~"), "expected a path without '~', which only a shell expands");
                    return requireNonNull(entries.get(key))
                            .baseDirectory()
                            .resolve(text)
                            .normalize();
                }));
    }

    Optional<Integer> findInteger(String key, int min, int max) {
        return find(key, text -> parseInteger(text, min, max));
    }

    Optional<Long> findMicros(String millisKey) {
        return findInteger(millisKey, 1, Integer.MAX_VALUE).map(millis -> millis * 1000L);
    }

    Optional<Long> findBytes(String key, long minBytes) {
        return find(key, text -> {
            Matcher matcher = SIZE.matcher(text);
            checkValue(matcher.matches(), "expected a number of bytes, optionally with KiB, MiB, GiB or TiB");
            long number = Long.parseLong(matcher.group(1));
            int shift = 10 * SIZE_UNITS.indexOf(matcher.group(2));
            checkValue(number <= Long.MAX_VALUE >> shift, "expected a size below 2^63 bytes");
            checkValue(number << shift >= minBytes, "expected at least " + minBytes + " bytes");
            return number << shift;
        });
    }

    Optional<Boolean> findBoolean(String key) {
        return find(key, text -> {
            checkValue(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"), "expected true or false");
            return Boolean.parseBoolean(text);
        });
    }

    /** Call after every known key has been looked up. */
    void rejectUnknownKeys() {
        entries.forEach((key, entry) -> {
            if (!knownKeys.contains(key)) {
                throw new ConfigException("%s: unknown key '%s'; the keys are %s"
                        .formatted(entry.origin(), key, String.join(", ", knownKeys)));
            }
        });
    }

    static int parseInteger(String text, int min, int max) {
        long value = text.matches("\\d{1,10}") ? Long.parseLong(text) : Long.MIN_VALUE;
        checkValue(value >= min && value <= max, "expected an integer from " + min + " to " + max);
        return (int) value;
    }

    static void checkValue(boolean isValid, String expectation) {
        if (!isValid) {
            throw new IllegalArgumentException(expectation);
        }
    }

    /** Keeps a scalar as it was typed, so that the zone {@code no} or {@code 1.10} stays text. Joins a list with commas. */
    private static String readValue(JsonParser parser, String context) throws IOException {
        if (parser.nextToken() != JsonToken.START_ARRAY) {
            return readScalar(parser, context);
        }
        List<String> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            elements.add(readScalar(parser, context));
        }
        return String.join(",", elements);
    }

    private static String readScalar(JsonParser parser, String context) throws IOException {
        if (!parser.currentToken().isScalarValue()) {
            throw new ConfigException(context + ": expected a scalar or a list of scalars");
        }
        return parser.getText();
    }

    private static String locate(Path file, @Nullable JsonLocation location) {
        return location == null ? file.toString() : file + ":" + location.getLineNr();
    }
}
