package io.rondo.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.disk.RecordFile;
import io.rondo.server.format.Json;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;

/**
 * The description of a backup. It is written last, so a directory without it holds an incomplete backup.
 *
 * @param pointMicros the lowest point of any range
 * @param wallClockMicros the wall clock of the command when it chose that point
 * @param ranges indexed by the ranges of the source cluster
 */
public record Manifest(
        UUID clusterId, long pointMicros, long wallClockMicros, BackupMetadata metadata, List<RangeFiles> ranges) {
    private static final String FILE_NAME = "manifest.json";
    private static final int FORMAT_VERSION = 6;

    /** The size and the SHA-256 hash, in hexadecimal, of a file. */
    public record FileDigest(long byteCount, String sha256) {}

    /**
     * The files of one range. Its state at the point is {@code rows} with {@code outcomes} applied in order.
     *
     * @param pointMicros they hold exactly the transactions with a lower commit timestamp
     */
    public record RangeFiles(long pointMicros, FileDigest rows, FileDigest outcomes) {}

    public String formatSummary() {
        long byteCount = ranges.stream()
                .mapToLong(files -> files.rows().byteCount() + files.outcomes().byteCount())
                .sum();
        return "%d bytes of cluster %s as of %s".formatted(byteCount, clusterId, formatTime());
    }

    String formatTime() {
        return Instant.EPOCH
                .plus(Timestamp.toClusterMicros(pointMicros), ChronoUnit.MICROS)
                .toString();
    }

    static Manifest read(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!DurableFiles.exists(file)) {
            throw new IOException(file + " is missing: the directory is not a backup, or the backup is incomplete");
        }
        ObjectNode json = RecordFile.read(file, FORMAT_VERSION, ObjectNode.class);
        // Before version 3, all ranges had one point, and cluster time followed the wall clocks.
        JsonNode point = json.get("point_micros");
        json.putIfAbsent("wall_clock_micros", point);
        json.path("ranges").forEach(range -> ((ObjectNode) range).putIfAbsent("point_micros", point));
        json.withObjectProperty("metadata").putIfAbsent("calendar_micros", json.numberNode(0));
        json.withObjectProperty("metadata").putIfAbsent("clock_gaps", json.nullNode());
        return Json.MAPPER.treeToValue(json, Manifest.class);
    }

    static Path getRowFile(Path directory, int range) {
        return directory.resolve("range-" + range + ".rows");
    }

    static Path getOutcomeFile(Path directory, int range) {
        return directory.resolve("range-" + range + ".outcomes");
    }

    void write(Path directory) throws IOException {
        RecordFile.write(directory.resolve(FILE_NAME), FORMAT_VERSION, this);
    }
}
