package io.rondo.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.rondo.server.format.Json;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** A small file with a record as one line of JSON, then a line with the CRC32C of the first in hexadecimal. */
public final class RecordFile {
    /**
     * The version of the whole data directory. Raise it whenever an earlier release would misread any file in it: that
     * release then refuses the identity, which it reads first, and does not mistake the other files for damaged ones.
     */
    private static final int FORMAT_VERSION = 6;

    private record Envelope(int formatVersion, JsonNode value) {}

    private RecordFile() {}

    static void write(Path file, Object value) throws IOException {
        write(file, FORMAT_VERSION, value);
    }

    /** Writes a file whose format has its own version, apart from that of the data directory. */
    public static void write(Path file, int formatVersion, Object value) throws IOException {
        String json = Json.MAPPER.writeValueAsString(new Envelope(formatVersion, Json.MAPPER.valueToTree(value)));
        DurableFiles.write(file, appendChecksum(json).getBytes(UTF_8));
    }

    /** @throws InvalidDiskException if the checksum is wrong; an unknown version is a plain {@link IOException} */
    static <T> T read(Path file, Class<T> type) throws IOException {
        return read(file, FORMAT_VERSION, type);
    }

    /** Reads a file of any version from 1 to {@code formatVersion}. */
    public static <T> T read(Path file, int formatVersion, Class<T> type) throws IOException {
        String text = new String(Files.readAllBytes(file), UTF_8);
        String json = text.lines().findFirst().orElse("");
        if (!text.equals(appendChecksum(json))) {
            throw new InvalidDiskException(file + " fails its checksum");
        }
        Envelope envelope = Json.MAPPER.readValue(json, Envelope.class);
        if (envelope.formatVersion() < 1 || envelope.formatVersion() > formatVersion) {
            throw new IOException("%s has format version %d, but this release reads only versions 1 to %d"
                    .formatted(file, envelope.formatVersion(), formatVersion));
        }
        return Json.MAPPER.treeToValue(envelope.value(), type);
    }

    static String appendChecksum(String json) {
        CRC32C checksum = new CRC32C();
        checksum.update(json.getBytes(UTF_8));
        return "%s\n%08x\n".formatted(json, checksum.getValue());
    }
}
