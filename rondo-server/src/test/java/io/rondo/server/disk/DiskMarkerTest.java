package io.rondo.server.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.membership.rollback.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
    void holdsRegisterVersionsUntilTheNextMarker() throws IOException {
        DiskMarker.create(directory, hostId, RUN);
        DiskMarker.writeRegisterVersions(directory, List.of(3L, 9L, 0L));
        assertThat(DiskMarker.readRegisterVersions(directory)).containsExactly(3L, 9L, 0L);

        DiskMarker.create(directory, UUID.randomUUID(), RUN);

        assertThat(DiskMarker.readRegisterVersions(directory)).isEmpty();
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
