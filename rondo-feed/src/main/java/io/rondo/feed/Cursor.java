package io.rondo.feed;

import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A position in the feed. It names no node, so range moves do not affect it. Store the result of {@link #toString}.
 *
 * @param micros every change with a lower cluster time has been delivered
 * @param schemaVersion the last version of the schema whose events have been delivered
 * @param lossEpoch that of the last recovery with data loss that the reader has passed, or 0. Such a recovery can set cluster time back.
 */
public record Cursor(UUID clusterId, String shard, long micros, long schemaVersion, int lossEpoch) {
    private static final Pattern PATTERN = Pattern.compile(
            "rondo-feed-1 (\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12}) (\\d+/\\d+) (\\d{1,17}) (\\d{1,18})(?: (\\d{1,9}))?");

    public Cursor(UUID clusterId, String shard, long micros, long schemaVersion) {
        this(clusterId, shard, micros, schemaVersion, 0);
    }

    /** Ignores a byte order mark and surrounding white space. Throws {@link IllegalArgumentException} for any other text. */
    public static Cursor parse(String text) {
        Matcher fields = PATTERN.matcher(text.replace("\uFEFF", "").strip());
        if (!fields.matches()) {
            throw new IllegalArgumentException("the text is not a cursor of a change feed");
        }
        return new Cursor(
                UUID.fromString(fields.group(1)),
                fields.group(2),
                Long.parseLong(fields.group(3)),
                Long.parseLong(fields.group(4)),
                fields.group(5) == null ? 0 : Integer.parseInt(fields.group(5)));
    }

    @Override
    public String toString() {
        return "rondo-feed-1 " + clusterId + " " + shard + " " + micros + " " + schemaVersion
                + (lossEpoch == 0 ? "" : " " + lossEpoch);
    }
}
