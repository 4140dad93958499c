package io.rondo.cql.type;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The text forms of a duration: {@code 1h30m}, and ISO 8601's {@code PT1H30M} and {@code P0000-00-00T01:30:00}. */
public final class DurationText {
    private static final Pattern COMPONENT = Pattern.compile("\\G(\\d+)([a-z\u00b5]+)");
    private static final Pattern ISO_DESIGNATORS = Pattern.compile(
            "p(?:(\\d+)y)?(?:(\\d+)m)?(?:(\\d+)w)?(?:(\\d+)d)?(?:t(?:(\\d+)h)?(?:(\\d+)m)?(?:(\\d+)s)?)?");
    private static final Pattern ISO_ALTERNATIVE =
            Pattern.compile("p(\\d{4})-(\\d{2})()-(\\d{2})t(\\d{2}):(\\d{2}):(\\d{2})");
    private static final int MONTHS = 0;
    private static final int DAYS = 1;
    private static final int NANOS = 2;

    /** One of a unit adds {@code size} to the months, days or nanoseconds. */
    private record Unit(String symbol, int part, long size) {}

    /** In descending order, which is also that of the groups of the ISO patterns. */
    private static final List<Unit> UNITS = List.of(
            new Unit("y", MONTHS, 12),
            new Unit("mo", MONTHS, 1),
            new Unit("w", DAYS, 7),
            new Unit("d", DAYS, 1),
            new Unit("h", NANOS, 3_600_000_000_000L),
            new Unit("m", NANOS, 60_000_000_000L),
            new Unit("s", NANOS, 1_000_000_000),
            new Unit("ms", NANOS, 1_000_000),
            new Unit("us", NANOS, 1_000),
            new Unit("ns", NANOS, 1));

    private static final List<String> SYMBOLS = UNITS.stream().map(Unit::symbol).toList();

    private DurationText() {}

    /** Throws {@link IllegalArgumentException} for malformed text, and {@link ArithmeticException} on overflow. */
    static CqlDuration parse(String text) {
        int sign = text.startsWith("-") ? -1 : 1;
        String magnitude = text.substring(sign < 0 ? 1 : 0).toLowerCase(Locale.ROOT);
        long[] counts = magnitude.startsWith("p") ? parseIso(magnitude) : parseComponents(magnitude);
        long[] parts = new long[3];
        for (int index = 0; index < counts.length; index++) {
            Unit unit = UNITS.get(index);
            parts[unit.part()] =
                    Math.addExact(parts[unit.part()], Math.multiplyExact(counts[index], sign * unit.size()));
        }
        return new CqlDuration(Math.toIntExact(parts[MONTHS]), Math.toIntExact(parts[DAYS]), parts[NANOS]);
    }

    public static String format(CqlDuration duration) {
        long[] parts = {duration.months(), duration.days(), duration.nanos()};
        StringBuilder text = new StringBuilder(parts[MONTHS] < 0 || parts[DAYS] < 0 || parts[NANOS] < 0 ? "-" : "");
        for (Unit unit : UNITS) {
            long count = parts[unit.part()] / unit.size();
            if (count != 0 && !unit.symbol().equals("w")) {
                text.append(Math.abs(count)).append(unit.symbol());
                parts[unit.part()] %= unit.size();
            }
        }
        return text.isEmpty() ? "0s" : text.toString();
    }

    private static long[] parseIso(String text) {
        Matcher matcher = (text.contains("-") ? ISO_ALTERNATIVE : ISO_DESIGNATORS).matcher(text);
        if (!matcher.matches()) {
            throw new IllegalArgumentException(text);
        }
        return IntStream.rangeClosed(1, matcher.groupCount())
                .mapToObj(matcher::group)
                .mapToLong(count -> count == null || count.isEmpty() ? 0 : Long.parseLong(count))
                .toArray();
    }

    private static long[] parseComponents(String text) {
        long[] counts = new long[UNITS.size()];
        int previousIndex = -1;
        int end = 0;
        for (Matcher matcher = COMPONENT.matcher(text); matcher.find(); end = matcher.end()) {
            int index = SYMBOLS.indexOf(matcher.group(2).replace('\u00b5', 'u'));
            if (index <= previousIndex) {
                throw new IllegalArgumentException(text);
            }
            counts[index] = Long.parseLong(matcher.group(1));
            previousIndex = index;
        }
        if (end == 0 || end != text.length()) {
            throw new IllegalArgumentException(text);
        }
        return counts;
    }
}
