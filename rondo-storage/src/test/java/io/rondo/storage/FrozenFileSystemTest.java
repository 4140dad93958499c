package io.rondo.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rondo.storage.journal.DirectWriter;
import io.rondo.storage.journal.JournalFixture;
import io.rondo.storage.linux.AioContext;
import io.rondo.storage.linux.DirectIo;
import io.rondo.testing.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FrozenFileSystemTest {
    /** Every write to a frozen file system blocks its caller, an asynchronous one too. Freezing needs privileges, so this counts the writes. */
    @Test
    void eventLoopStartsNoJournalWrite(@TempDir Path directory) throws IOException {
        assumeTrue(DirectIo.isSupported(directory), "loops write only to file systems with direct I/O");
        JournalFixture fixture = new JournalFixture();
        fixture.journal.maintainSegments();
        try (DirectWriter writer = new DirectWriter(directory, 4096)) {
            Committer committer =
                    new Committer(fixture.journal, writer, new DiskDelay(), Thread.ofPlatform(), () -> {});
            fixture.append(0, "record");
            committer.requestCommit();
            int earlierOperationCount = fixture.getDiskOperationCount();

            committer.submitCommit(AioContext.NO_EVENT_DESCRIPTOR);

            KnownBug.expectFailure(
                    "K12", () -> assertThat(fixture.getDiskOperationCount()).isEqualTo(earlierOperationCount));
        }
    }
}
