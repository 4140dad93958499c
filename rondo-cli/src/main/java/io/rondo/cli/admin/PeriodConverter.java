package io.rondo.cli.admin;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a positive period such as {@code 7d} into microseconds. */
final class PeriodConverter implements ITypeConverter<Long> {
    private static final Pattern PERIOD = Pattern.compile("0*([1-9]\\d{0,5})([dhms])");
    private static final String SUFFIXES = "dhms";
    private static final List<TimeUnit> UNITS =
            List.of(TimeUnit.DAYS, TimeUnit.HOURS, TimeUnit.MINUTES, TimeUnit.SECONDS);

    static String formatSeconds(long seconds) {
        TimeUnit unit = UNITS.stream()
                .filter(each -> seconds % each.toSeconds(1) == 0)
                .findFirst()
                .orElseThrow();
        return Long.toString(seconds / unit.toSeconds(1)) + SUFFIXES.charAt(UNITS.indexOf(unit));
    }

    @Override
    public Long convert(String text) {
        Matcher parts = PERIOD.matcher(text);
        if (!parts.matches()) {
            throw new TypeConversionException("'" + text + "' is not a positive period such as 7d, 12h, 30m or 90s");
        }
        return UNITS.get(SUFFIXES.indexOf(parts.group(2))).toMicros(Long.parseLong(parts.group(1)));
    }
}
