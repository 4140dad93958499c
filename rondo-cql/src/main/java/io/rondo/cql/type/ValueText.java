package io.rondo.cql.type;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;

/** The text form of scalar values, as JSON and CAST show them. */
public final class ValueText {
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("HH:mm:ss.SSSSSSSSS", Locale.ROOT);
    private static final DateTimeFormatter TIMESTAMP = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSSX", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    private ValueText() {}

    public static String format(NativeType type, byte[] value) {
        return switch (type) {
            case ASCII, TEXT -> Values.toText(value);
            case BLOB -> "0x" + HexFormat.of().formatHex(value);
            case BOOLEAN -> Boolean.toString(value[0] != 0);
            case UUID, TIMEUUID -> Values.toUuid(value).toString();
            case INET -> formatAddress(value);
            case DATE -> LocalDate.ofEpochDay(Literals.getEpochDay(value)).toString();
            case TIME -> TIME.format(LocalTime.ofNanoOfDay(Values.toLong(value)));
            case TIMESTAMP -> TIMESTAMP.format(Instant.ofEpochMilli(Values.toLong(value)));
            case DURATION -> DurationText.format(CqlDuration.decode(value));
            default -> Numbers.toNumber(type, value).toString();
        };
    }

    private static String formatAddress(byte[] value) {
        try {
            return InetAddress.getByAddress(value).getHostAddress();
        } catch (UnknownHostException e) {
            throw new IllegalArgumentException("An inet value has " + value.length + " bytes", e);
        }
    }
}
