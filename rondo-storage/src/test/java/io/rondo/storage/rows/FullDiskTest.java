package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.rondo.protocol.row.Write;
import io.rondo.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Needs a C compiler, because a preloaded library takes the place of a small file system. */
@EnabledOnOs(OS.LINUX)
class FullDiskTest {
    private static final int CAPACITY_BYTES = 8_000_000;
    private static final int VALUE_BYTES = CAPACITY_BYTES / 100;

    /** Table files use up the free space, which {@code statvfs} reports. */
    private static final String LIBRARY_SOURCE = "#define CAPACITY_BYTES " + CAPACITY_BYTES + """

            #define _GNU_SOURCE
            #include <errno.h>
            #include <stdio.h>
            #include <string.h>
            #include <sys/statvfs.h>
            #include <sys/syscall.h>
            #include <unistd.h>

            static _Atomic size_t free_bytes = CAPACITY_BYTES;

            ssize_t write(int descriptor, const void *bytes, size_t length) {
                char link[64], path[4096] = {0};
                snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
                if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst")) {
                    if (length > free_bytes) {
                        errno = ENOSPC;
                        return -1;
                    }
                    free_bytes -= length;
                }
                return syscall(SYS_write, descriptor, bytes, length);
            }

            int statvfs(const char *path, struct statvfs *result) {
                *result = (struct statvfs) {
                    .f_bsize = 1, .f_frsize = 1, .f_blocks = CAPACITY_BYTES, .f_bfree = free_bytes, .f_bavail = free_bytes};
                return 0;
            }

            int statvfs64(const char *path, struct statvfs64 *result) {
                return statvfs(path, (struct statvfs *) result);
            }
            """;

    @Test
    void writesAreRefusedBeforeTheDiskIsFull(@TempDir Path directory) throws IOException, InterruptedException {
        ChildJvm.assertSuccessWithLibrary(FullDiskTest.class, LIBRARY_SOURCE, directory);
    }

    static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        assertThat(Files.getFileStore(directory).getUsableSpace()).isEqualTo(CAPACITY_BYTES);
        try (RowStoreFixture fixture = new RowStoreFixture(directory)) {
            Throwable failure = catchThrowable(() -> writeUntilRefused(fixture));

            KnownBug.expectFailure(
                    "K7", () -> assertThat(String.valueOf(failure)).doesNotContain("No space left"));
        }
    }

    private static void writeUntilRefused(RowStoreFixture fixture) {
        for (int token = 1;
                token <= 2 * CAPACITY_BYTES / VALUE_BYTES && !fixture.getLoop().isBacklogged();
                token++) {
            fixture.getLoop()
                    .write(token, List.of(new Write.Put(RowStoreFixture.createKey(token, 0), new byte[VALUE_BYTES])));
            if (token % 10 == 0) {
                fixture.store.reclaimSpace();
                fixture.flushWrites();
            }
        }
    }
}
