package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Needs a C compiler, because only a preloaded library makes a sync of RocksDB fail. */
@EnabledOnOs(OS.LINUX)
class FailedIngestionTest {
    /** While the file {@code X.fault} exists, every second sync of {@code X} fails. An ingestion syncs its record second. */
    private static final String LIBRARY_SOURCE = """
            #include <errno.h>
            #include <stdio.h>
            #include <string.h>
            #include <unistd.h>

            int fdatasync(int descriptor) {
                static int call_count;
                char link[64], path[4096] = {0};
                snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
                if (readlink(link, path, 4000) > 0 && access(strcat(path, ".fault"), F_OK) == 0 && ++call_count % 2 == 0) {
                    errno = EIO;
                    return -1;
                }
                return fsync(descriptor);
            }
            """;

    @Test
    void failedManifestSyncCostsNoRow(@TempDir Path directory) throws IOException, InterruptedException {
        ChildJvm.assertSuccessWithLibrary(FailedIngestionTest.class, LIBRARY_SOURCE, directory);
    }

    static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        Write.Put flushedRow = new Write.Put(RowStoreFixture.createKey(1, 0), new byte[] {1});
        Write.Put laterRow = new Write.Put(RowStoreFixture.createKey(2, 0), new byte[] {2});
        try (RowStoreFixture fixture = new RowStoreFixture(directory)) {
            fixture.getLoop().write(1, List.of(flushedRow));
            fixture.flushWrites();
            fixture.getLoop().write(2, List.of(new Write.Delete(RowStoreFixture.createKey(0, 0)), laterRow));
            Path trigger = Files.createFile(directory.resolve(
                    Files.readString(directory.resolve("CURRENT")).strip() + ".fault"));
            assertThatThrownBy(fixture::flushWrites).hasMessageContaining("MANIFEST");
            Files.delete(trigger);

            fixture.crash();

            assertThat(fixture.getLoop().getDamage().toDeletions()).isEmpty();
            for (Write.Put row : List.of(flushedRow, laterRow)) {
                assertThat(fixture.readPage(Span.ofKey(row.key()))
                                .rows()
                                .getFirst()
                                .value())
                        .isEqualTo(row.value());
            }
        }
    }
}
