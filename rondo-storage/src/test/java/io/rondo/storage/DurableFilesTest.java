package io.rondo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
    @TempDir
    private Path directory;

    @Test
    void writeSyncsTheContentsBeforeTheRenameAndThenTheDirectory() throws Throwable {
        Path file = Files.writeString(directory.resolve("file"), "old");

        assertThat(recordSyncs(() -> DurableFiles.write(file, new byte[] {7})))
                .containsExactly(directory.resolve("file.tmp"), directory);
        assertThat(file).hasBinaryContent(new byte[] {7});
    }

    @Test
    void moveSyncsBothDirectories() throws Throwable {
        Path source = Files.createFile(directory.resolve("file"));
        Path targetDirectory = Files.createDirectory(directory.resolve("target"));

        assertThat(recordSyncs(() -> DurableFiles.move(source, targetDirectory.resolve("file"))))
                .containsExactly(source, targetDirectory, directory);
    }

    @Test
    void createDirectoriesSyncsTheParentOfEachNewDirectory() throws Throwable {
        assertThat(recordSyncs(() -> DurableFiles.createDirectories(directory.resolve("a/b"))))
                .containsExactly(directory, directory.resolve("a"));
    }

    private List<Path> recordSyncs(Executable operation) throws Throwable {
        Path recordingFile = directory.resolve("recording.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            operation.execute();
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                .map(event -> Path.of(event.getString("path")))
                .filter(path -> path.startsWith(directory))
                .toList();
    }
}
