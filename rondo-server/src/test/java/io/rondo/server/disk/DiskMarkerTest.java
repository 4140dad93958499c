package io.rondo.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.rollback.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskMarkerTest {
    private static final Progress RUN = new Progress(2, 12, 100);

    private final UUID hostId = UUID.randomUUID();

    @TempDir
    private Path directory;

    @TempDir
    private Path otherDirectory;

    @Test
    void holdsTheHighestOffsetForItsHostOnly() throws IOException {
        DiskMarker marker = DiskMarker.create(directory, hostId, RUN);
        marker.raiseJournalOffset(300);
        marker.raiseJournalOffset(200);

        assertThat(DiskMarker.readProgress(directory, hostId)).contains(new Progress(2, 12, 300));
        assertThat(DiskMarker.readProgress(directory, UUID.randomUUID())).isEmpty();
    }

    @Test
    void runAtAnotherPathDeletesTheHostsOldMarker() throws IOException {
        DiskMarker.create(directory, hostId, RUN);

        DiskMarker.create(otherDirectory, hostId, new Progress(3, 13, 100));

        assertThat(DiskMarker.readProgress(directory, hostId)).isEmpty();
    }

    @Test
    void anotherNodeDeletesTheMarkerOnlyOnceItsDirectoryIsDeleted() throws IOException {
        DiskMarker.create(directory, hostId, RUN);
        DiskMarker.create(otherDirectory, UUID.randomUUID(), RUN);
        assertThat(DiskMarker.readProgress(directory, hostId)).contains(RUN);

        Files.delete(directory);
        DiskMarker.create(otherDirectory, UUID.randomUUID(), RUN);
        Files.createDirectory(directory);

        assertThat(DiskMarker.readProgress(directory, hostId)).isEmpty();
    }
}
