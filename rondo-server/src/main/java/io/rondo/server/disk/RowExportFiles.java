package io.rondo.server.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.system.RowScript;
import io.rondo.membership.Membership;
import io.rondo.membership.register.RegisterName;
import io.rondo.protocol.api.Register;
import io.rondo.protocol.host.Clock;
import io.rondo.protocol.host.RowExporter;
import io.rondo.protocol.row.Row;
import io.rondo.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the rows that {@code recover-range} deletes to CQL scripts in the data directory. Nothing deletes those. Thread-safe. */
public final class RowExportFiles {
    public static final String DIRECTORY_NAME = "exported-rows";

    private static final Logger LOGGER = LoggerFactory.getLogger(RowExportFiles.class);
    private static final String HEADER = """
            -- 'recover-range' does not keep these rows of range %d, because a later write may have changed or deleted them.
            -- Each TTL is what remained at %s.
            """;

    private final Path directory;
    private final Register schemaRegister;
    private final Clock clock;

    public RowExportFiles(Path dataDirectory, Membership membership) {
        this.directory = dataDirectory.resolve(DIRECTORY_NAME);
        this.schemaRegister = membership.getRegister(RegisterName.SCHEMA);
        this.clock = membership.getClock();
    }

    /** The exporter of the engine that runs on {@code eventLoop}. */
    public RowExporter createExporter(Executor eventLoop) {
        return (rangeIndex, rows, callback) -> Thread.ofPlatform()
                .name("row-export")
                .daemon()
                .start(() -> {
                    boolean isDurable = tryWriteFile(rangeIndex, rows);
                    eventLoop.execute(() -> callback.accept(isDurable));
                });
    }

    private boolean tryWriteFile(int rangeIndex, List<Row> rows) {
        try {
            writeFile(rangeIndex, rows);
            return true;
        } catch (IOException | RuntimeException e) {
            LOGGER.error(
                    "Range {} keeps its damaged rows, because their export to {} failed; repeat 'recover-range'",
                    rangeIndex,
                    directory,
                    e);
            return false;
        }
    }

    /** Blocks until the file is durable, and returns its number of rows. */
    public int writeFile(int rangeIndex, List<Row> rows) throws IOException {
        byte[] encodedSchema = schemaRegister.getCached().bytes();
        Schema schema = encodedSchema.length == 0 ? Schema.EMPTY : new SchemaCodec().decode(encodedSchema);
        long nowMicros = clock.getClusterMicros();
        List<String> scripts = rows.stream()
                .map(row -> RowScript.formatRow(schema, row, nowMicros, clock.getGaps()))
                .filter(script -> !script.isEmpty())
                .toList();
        if (!scripts.isEmpty()) {
            String header = HEADER.formatted(rangeIndex, Instant.EPOCH.plus(nowMicros, ChronoUnit.MICROS));
            Path file = directory.resolve("range-" + rangeIndex + "-" + UUID.randomUUID() + ".cql");
            DurableFiles.createPrivateDirectory(directory);
            DurableFiles.write(file, (header + String.join("", scripts)).getBytes(UTF_8));
            LOGGER.warn("Exported {} rows that may be outdated to {}", scripts.size(), file);
        }
        return scripts.size();
    }
}
