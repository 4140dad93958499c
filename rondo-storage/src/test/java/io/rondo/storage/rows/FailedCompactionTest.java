package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Needs a C compiler, because only a preloaded library makes a sync of RocksDB fail. */
@EnabledOnOs(OS.LINUX)
class FailedCompactionTest {
    private static final int MAX_POLL_COUNT = 2000;
    private static final int POLL_INTERVAL_MILLIS = 10;
    private static final Write.Put ROW = new Write.Put(RowStoreFixture.createKey(1, 0), new byte[1]);

    /** A sync of the manifest fails on the threads of compactions. */
    private static final String LIBRARY_SOURCE = """
            #include <errno.h>
            #include <stdio.h>
            #include <string.h>
            #include <sys/prctl.h>
            #include <unistd.h>

            int fdatasync(int descriptor) {
                char thread_name[16], link[64], path[4096] = {0};
                prctl(PR_GET_NAME, thread_name);
                snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
                if (!strcmp(thread_name, "rocksdb:low") && readlink(link, path, 4000) > 0 && strstr(path, "MANIFEST")) {
                    errno = EIO;
                    return -1;
                }
                return fsync(descriptor);
            }
            """;

    @Test
    void failedManifestSyncIsReportedWithoutAFurtherFlush(@TempDir Path directory)
            throws IOException, InterruptedException {
        ChildJvm.assertSuccessWithLibrary(FailedCompactionTest.class, LIBRARY_SOURCE, directory);
    }

    static void main(String[] arguments) throws IOException {
        try (RowStoreFixture fixture = new RowStoreFixture(Path.of(arguments[0]))) {
            assertThatThrownBy(() -> compactAndRunTasks(fixture)).hasMessageContaining("MANIFEST");

            fixture.crash();
            assertThat(fixture.readPage(Span.ofKey(ROW.key())).rows()).hasSize(1);
        }
    }

    private static void compactAndRunTasks(RowStoreFixture fixture) throws IOException, InterruptedException {
        for (int position = 1; fixture.store.getPendingCompactionBytes() == 0; position++) {
            fixture.getLoop().write(position, List.of(ROW));
            fixture.flushWrites();
        }
        for (int count = 0; count < MAX_POLL_COUNT; count++) {
            fixture.runTasks();
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}
