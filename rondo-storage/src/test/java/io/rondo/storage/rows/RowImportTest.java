package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.RowFile;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowImportTest {
    private static final Write ERASURE = new Write.DeleteInterval(Keys.getTokenStart(0), Keys.getTokenEnd(100));

    @TempDir
    private Path directory;

    private final List<String> callbacks = new ArrayList<>();
    private RowStoreFixture fixture;

    @BeforeEach
    void openStore() throws IOException {
        fixture = new RowStoreFixture(directory);
    }

    @AfterEach
    void closeStore() throws IOException {
        fixture.close();
    }

    @Test
    void fileWaitsForTheJournalReplacesCachedRowsAndSurvivesACrash() throws IOException {
        assertThat(readValues(1)).isEmpty();
        createFinishedFile(1, 2).ingest(10, _ -> callbacks.add("durable"));
        fixture.syncedPosition = 10;
        fixture.store.getWriter().runStep();
        fixture.runTasks();
        assertThat(callbacks).isEmpty();

        fixture.flushWrites();
        assertThat(callbacks).containsExactly("durable");
        assertThat(readValues(1)).containsExactly((byte) 1);
        fixture.crash();
        assertThat(readValues(2)).containsExactly((byte) 2);
    }

    @Test
    void laterErasureDeletesTheFile() {
        createFinishedFile(1, 2).ingest(10, _ -> {});
        fixture.getLoop().write(20, List.of(ERASURE));
        fixture.flushWrites();
        assertThat(readValues(1)).isEmpty();
    }

    @Test
    void replaySkipsAFlushedErasure() throws IOException {
        fixture.getLoop().write(10, List.of(ERASURE));
        fixture.getLoop().flush(10, 15, () -> callbacks.add("flushed"));
        fixture.flushWrites();
        assertThat(callbacks).containsExactly("flushed");
        createFinishedFile(1).ingest(20, _ -> {});
        fixture.flushWrites();

        fixture.crash();
        fixture.isReplaying = true;
        fixture.getLoop().write(10, List.of(ERASURE));
        assertThat(readValues(1)).containsExactly((byte) 1);
    }

    @Test
    void replayDetectsAManifestThatHasLostAnIngestion() throws IOException {
        List<Long> versions = new ArrayList<>();

        createFinishedFile(1).ingest(10, versions::add);
        fixture.flushWrites();
        ingestFileAndTruncateManifest(versions);
        fixture.reopen();

        fixture.getLoop().requireVersion(versions.getFirst());
        assertThat(fixture.getLoop().getDamage().isEmpty()).isTrue();
        fixture.getLoop().requireVersion(versions.getLast());
        assertThat(fixture.getLoop().getDamage().intersectsToken(2)).isTrue();

        fixture.getLoop().write(30, List.of(ERASURE));
        fixture.flushWrites();
        fixture.crash();
        fixture.getLoop().requireVersion(versions.getLast());
        assertThat(fixture.getLoop().getDamage().intersectsToken(2)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void removalOfDamageDoesNotHideALostIngestion(boolean crashesBeforeReplay) throws IOException {
        List<Long> versions = new ArrayList<>();
        createFinishedFile(1).ingest(10, versions::add);
        fixture.flushWrites();
        Path firstFile = findFirstIngestedFile();
        ingestFileAndTruncateManifest(versions);
        Files.delete(firstFile);
        fixture.reopen();
        if (crashesBeforeReplay) {
            fixture.crash();
        }

        versions.forEach(fixture.getLoop()::requireVersion);

        assertThat(fixture.tryReadPage(Span.ofKey(Keys.allocate(2, 1)))).isEmpty();
    }

    /** Both replacements of the store have the same generation. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayedErasureDoesNotHideALostIngestion(boolean crashesDuringReplay) throws IOException {
        loseStore();
        long baseVersion = fixture.getLoop().getBaseVersion();
        fixture.getLoop().write(10, List.of(ERASURE));
        fixture.flushWrites();
        List<Long> versions = new ArrayList<>();
        createFinishedFile(1).ingest(20, versions::add);
        fixture.flushWrites();
        loseStore();

        fixture.isReplaying = true;
        for (int crashCount = crashesDuringReplay ? 5 : 0; crashCount >= 0; crashCount--) {
            fixture.getLoop().requireVersion(baseVersion);
            fixture.getLoop().write(10, List.of(ERASURE));
            if (crashCount > 0) {
                fixture.flushWrites();
                fixture.crash();
            }
        }
        fixture.getLoop().requireVersion(versions.getFirst());

        assertThat(fixture.getLoop().getDamage().intersectsToken(1)).isTrue();
        fixture.flushWrites();
        fixture.crash();
        assertThat(fixture.getLoop().getDamage().intersectsToken(1)).isTrue();
    }

    /** The old store gets the same generation as the replacement, and has higher file numbers. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oldStoreDoesNotHideAnIngestionOfItsReplacement(boolean crashesBeforeReplay, @TempDir Path otherDirectory)
            throws IOException {
        for (int token = 1; token <= 10; token++) {
            createFinishedFile(token).ingest(token, _ -> {});
            fixture.flushWrites();
        }
        long laterWriteCount = fixture.store.getFlushedWriteCount() + 1;
        fixture.close();
        Files.move(directory, otherDirectory.resolve("old"));
        fixture.reopen();
        List<Long> versions = new ArrayList<>(List.of(fixture.getLoop().getBaseVersion()));
        fixture.getLoop().write(20, List.of(ERASURE));
        fixture.flushWrites();
        createFinishedFile(1).ingest(30, versions::add);
        fixture.flushWrites();
        fixture.close();
        Files.move(directory, otherDirectory.resolve("replacement"));
        Files.move(otherDirectory.resolve("old"), directory);

        fixture.reopen();
        fixture.store.requireFlushedWriteCount(laterWriteCount);
        if (crashesBeforeReplay) {
            fixture.crash();
        }
        fixture.isReplaying = true;
        fixture.getLoop().requireVersion(versions.getFirst());
        fixture.getLoop().write(20, List.of(ERASURE));
        fixture.getLoop().requireVersion(versions.getLast());

        assertThat(fixture.tryReadPage(Span.ofKey(Keys.allocate(1, 1)))).isEmpty();
    }

    @Test
    void abandonedFileDoesNotReplaceAMissingOneWithEqualSizeAndKeys() throws IOException {
        createFinishedFile(1).ingest(10, _ -> {});
        fixture.flushWrites();
        createFinishedFile(1);
        fixture.close();
        Files.delete(findFirstIngestedFile());
        fixture.reopen();
        fixture.runTasks();

        assertThat(fixture.tryReadPage(Span.ofKey(Keys.allocate(1, 1)))).isEmpty();
    }

    @Test
    void ingestionsBetweenRestartsAreNoLoss() throws IOException {
        List<Long> versions = new ArrayList<>();
        for (int token = 1; token <= 3; token++) {
            createFinishedFile(token).ingest(10L * token, versions::add);
            fixture.flushWrites();
            fixture.crash();
            fixture.crash();
            versions.forEach(fixture.getLoop()::requireVersion);
        }

        assertThat(fixture.getLoop().getDamage().isEmpty()).isTrue();
    }

    @Test
    void discardedAndAbandonedFilesAreDeleted() throws IOException {
        RowFile overtaken = fixture.getLoop().createFile();
        overtaken.append(createRows(1), () -> {});
        overtaken.discard();
        fixture.tasks.removeLast().run();
        createFinishedFile(2).discard();
        fixture.runTasks();
        assertThat(directory.resolve("import")).isEmptyDirectory();

        createFinishedFile(3);
        assertThat(directory.resolve("import")).isNotEmptyDirectory();
        fixture.crash();
        assertThat(directory.resolve("import")).isEmptyDirectory();
    }

    private Path findFirstIngestedFile() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            // The lowest file number belongs to the invalidation of the table index.
            return files.filter(file -> file.toString().endsWith(".sst"))
                    .sorted()
                    .skip(1)
                    .findFirst()
                    .orElseThrow();
        }
    }

    private void loseStore() throws IOException {
        fixture.close();
        Files.delete(directory.resolve("CURRENT"));
        fixture.reopen();
    }

    /** Ingests a row of token 2, closes the store, and removes that ingestion from the manifest. */
    private void ingestFileAndTruncateManifest(List<Long> versions) throws IOException {
        Path manifest =
                directory.resolve(Files.readString(directory.resolve("CURRENT")).strip());
        byte[] olderManifest = Files.readAllBytes(manifest);
        createFinishedFile(2).ingest(20, versions::add);
        fixture.flushWrites();
        fixture.close();
        Files.write(manifest, olderManifest);
    }

    private RowFile createFinishedFile(long... tokens) {
        RowFile file = fixture.getLoop().createFile();
        file.append(createRows(tokens), () -> file.finish(() -> {}));
        fixture.runTasks();
        return file;
    }

    private static List<Write.Put> createRows(long... tokens) {
        return LongStream.of(tokens)
                .mapToObj(token -> new Write.Put(Keys.allocate(token, 1), new byte[] {(byte) token}))
                .toList();
    }

    private List<Byte> readValues(long token) {
        return fixture.readPage(Span.ofInterval(Keys.getTokenStart(token), Keys.getTokenEnd(token))).rows().stream()
                .map(row -> row.value()[0])
                .toList();
    }
}
