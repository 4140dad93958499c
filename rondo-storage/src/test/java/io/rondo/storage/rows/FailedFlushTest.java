package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class FailedFlushTest {
    private static final int MAX_FILE_NUMBER = 100;

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void recordingALossFailsIfItsTableFileCannotBeWritten(@TempDir Path directory) throws IOException {
        try (RowStoreFixture fixture = new RowStoreFixture(directory)) {
            for (int fileNumber = 1; fileNumber <= MAX_FILE_NUMBER; fileNumber++) {
                Files.createDirectory(directory.resolve("%06d.sst".formatted(fileNumber)));
            }

            assertThatThrownBy(() -> fixture.store.requireFlushedWriteCount(1000))
                    .isInstanceOf(IOException.class);
        }
    }
}
