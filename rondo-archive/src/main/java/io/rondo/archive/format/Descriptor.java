package io.rondo.archive.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rondo.archive.store.ObjectStore;
import io.rondo.protocol.ring.Ranges;
import java.io.IOException;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The only object of an archive that is never encrypted.
 *
 * @param keyId that of the encryption key, or empty
 */
record Descriptor(UUID clusterId, Ranges ranges, String keyId) {
    static final String KEY = "descriptor";

    private static final int FORMAT_VERSION = 1;
    private static final Pattern VERSION_LINE = Pattern.compile("rondo_archive_format=(\\d{1,9})\\R");
    private static final Pattern FIELDS =
            Pattern.compile("cluster_id=([-\\p{XDigit}]{36})\\Rrange_count=(\\d{1,9})\\Rkey_id=(\\p{XDigit}*)\\R");

    static Descriptor read(ObjectStore store) throws IOException {
        String text = new String(store.get(KEY), UTF_8);
        Matcher version = VERSION_LINE.matcher(text);
        Matcher fields = FIELDS.matcher(text);
        if (version.lookingAt() && Integer.parseInt(version.group(1)) != FORMAT_VERSION) {
            throw new IOException("%s has format %s, but this release reads format %d"
                    .formatted(store.formatLocation(KEY), version.group(1), FORMAT_VERSION));
        }
        if (!version.lookingAt() || !fields.find() || Integer.bitCount(Integer.parseInt(fields.group(2))) != 1) {
            throw new IOException(store.formatLocation(KEY) + " is damaged");
        }
        return new Descriptor(
                UUID.fromString(fields.group(1)), new Ranges(Integer.parseInt(fields.group(2))), fields.group(3));
    }

    void write(ObjectStore store) throws IOException {
        store.put(
                KEY,
                "rondo_archive_format=%d\ncluster_id=%s\nrange_count=%d\nkey_id=%s\n"
                        .formatted(FORMAT_VERSION, clusterId, ranges.dataRangeCount(), keyId)
                        .getBytes(UTF_8));
    }
}
