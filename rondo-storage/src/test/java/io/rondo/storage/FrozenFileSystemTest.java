package io.rondo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.storage.journal.JournalFixture;
import io.rondo.storage.journal.LoopJournal;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void eventLoopAppendsWhileTheCommitterIsBlockedInAWrite() throws IOException, InterruptedException {
        JournalFixture fixture = new JournalFixture();
        fixture.journal.maintainSegments();
        LoopJournal journal = fixture.journal.getJournal(0);
        CountDownLatch writeStart = new CountDownLatch(1);
        CompletableFuture<Boolean> writePermission = new CompletableFuture<>();
        fixture.setDiskOperationListener(() -> {
            writeStart.countDown();
            writePermission.join();
        });
        Committer committer = new Committer(
                fixture.journal, new DiskDelay(), Thread.ofPlatform().daemon());
        long firstPosition = fixture.append(0, "first");
        committer.requestCommit();
        committer.start();
        writeStart.await();

        fixture.append(0, "second");
        committer.requestCommit();

        assertThat(journal.getSyncedPosition()).isLessThanOrEqualTo(firstPosition);
        writePermission.complete(true);
        committer.stop();
        assertThat(journal.getSyncedPosition()).isEqualTo(journal.getEndPosition());
    }
}
