import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.TreeSet;

/** Compares each zone of {@code ZoneId.SHORT_IDS} with that of the pattern letter {@code z}. Run it on each JDK that Cassandra supports. */
public class ZoneAbbreviations {
    public static void main(String[] arguments) {
        DateTimeFormatter formatter = new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern("y-M-d HH:mm z")
                .toFormatter(Locale.US);
        for (String abbreviation : new TreeSet<>(ZoneId.SHORT_IDS.keySet())) {
            ZoneId shortIdZone = ZoneId.of(abbreviation, ZoneId.SHORT_IDS);
            try {
                ZoneId patternZone = ZonedDateTime.parse("2020-07-01 00:00 " + abbreviation, formatter)
                        .getZone();
                boolean isEqual = patternZone.getRules().equals(shortIdZone.getRules());
                System.out.printf("%s %s %s %s%n", isEqual ? "equal" : "different", abbreviation, shortIdZone, patternZone);
            } catch (DateTimeParseException e) {
                System.out.printf("unknown %s %s%n", abbreviation, shortIdZone);
            }
        }
    }
}
