package io.rondo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.storage.journal.JournalFixture;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FrozenFileSystemTest {
    /** Every write to a frozen file system blocks its caller, an asynchronous one too. Freezing needs privileges, so this counts the writes. */
    @Test
    void eventLoopStartsNoJournalWrite() throws IOException, InterruptedException {
        JournalFixture fixture = new JournalFixture();
        fixture.journal.maintainSegments();
        Committer committer = new Committer(fixture.journal, new DiskDelay(), Thread.ofPlatform());
        int earlierOperationCount = fixture.getDiskOperationCount();

        fixture.append(0, "record");
        committer.requestCommit();

        assertThat(fixture.getDiskOperationCount()).isEqualTo(earlierOperationCount);
        committer.start();
        committer.stop();
        assertThat(fixture.getDiskOperationCount()).isGreaterThan(earlierOperationCount);
    }
}
