package io.rondo.cli.backup;

import io.rondo.server.backup.BackupMetadata;
import io.rondo.server.disk.RecordFile;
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
 * @param pointMicros the backup holds exactly the transactions with a lower commit timestamp
 * @param ranges indexed by the ranges of the source cluster
 */
public record Manifest(UUID clusterId, long pointMicros, BackupMetadata metadata, List<RangeFiles> ranges) {
    private static final String FILE_NAME = "manifest.json";
    private static final int FORMAT_VERSION = 2;

    /** The size and the SHA-256 hash, in hexadecimal, of a file. */
    public record FileDigest(long byteCount, String sha256) {}

    /** The files of one range. Its state at the point is {@code rows} with {@code outcomes} applied in order. */
    public record RangeFiles(FileDigest rows, FileDigest outcomes) {}

    public String formatSummary() {
        long byteCount = ranges.stream()
                .mapToLong(files -> files.rows().byteCount() + files.outcomes().byteCount())
                .sum();
        return "%d bytes of cluster %s as of %s"
                .formatted(byteCount, clusterId, Instant.EPOCH.plus(pointMicros, ChronoUnit.MICROS));
    }

    static Manifest read(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!DurableFiles.exists(file)) {
            throw new IOException(file + " is missing: the directory is not a backup, or the backup is incomplete");
        }
        return RecordFile.read(file, FORMAT_VERSION, Manifest.class);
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
