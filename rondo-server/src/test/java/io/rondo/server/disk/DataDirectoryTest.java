package io.rondo.server.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.membership.rollback.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryTest {
    private static final UUID HOST_ID = new UUID(1, 2);

    @TempDir
    private Path path;

    private DataDirectory directory;

    @BeforeEach
    void lockDirectory() throws IOException {
        directory = DataDirectory.lock(path);
    }

    @AfterEach
    void unlockDirectory() throws IOException {
        directory.close();
    }

    @Test
    void keepsLoopCountOfCreation() throws IOException {
        directory.loadIdentity(4);

        assertThat(directory.loadIdentity(8).loopCount()).isEqualTo(4);
    }

    @Test
    void detectsEveryFlippedBitInIdentity() throws IOException {
        directory.loadIdentity(4);
        byte[] original = Files.readAllBytes(path.resolve("identity"));
        for (int bit = 0; bit < original.length * Byte.SIZE; bit++) {
            byte[] damaged = original.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            Files.write(path.resolve("identity"), damaged);

            assertThatThrownBy(() -> directory.loadIdentity(4)).isInstanceOf(InvalidDiskException.class);
        }
    }

    @Test
    void refusesUnknownFormatVersionWithoutDeclaringDamage() throws IOException {
        String contents = RecordFile.appendChecksum("{\"format_version\":999,\"value\":{}}");
        Files.writeString(path.resolve("identity"), contents);

        assertThatThrownBy(() -> directory.loadIdentity(4))
                .isNotInstanceOf(InvalidDiskException.class)
                .hasMessageContaining("format version 999");
        assertThat(path.resolve("identity")).hasContent(contents);
    }

    @Test
    void raisesAnEarlierFormatVersionSoThatItsReleaseRefusesTheDirectory() throws IOException {
        RecordFile.write(path.resolve("identity"), 1, new Identity(4, null, List.of()));

        assertThat(directory.loadIdentity(8).loopCount()).isEqualTo(4);
        assertThatThrownBy(() -> RecordFile.read(path.resolve("identity"), 1, Identity.class))
                .hasMessageContaining("format version 6");
    }

    @Test
    void detectsMissingStorageOfMember() throws IOException {
        directory.saveIdentity(directory.loadIdentity(1).addRun(HOST_ID, new Progress(1, 11, 0)));

        assertThatThrownBy(() -> directory.loadIdentity(1)).isInstanceOf(InvalidDiskException.class);
    }

    /** A link to itself fails like a directory without permission, and does so for the superuser too. */
    @Test
    void inaccessibleJournalIsAnErrorAndNotAnInvalidDisk() throws IOException {
        directory.saveIdentity(directory.loadIdentity(2).addRun(HOST_ID, new Progress(1, 0, 0)));
        Path journal = directory.getPath().resolve("journal");
        for (String target : List.of("journal", "unmounted-volume")) {
            Files.createSymbolicLink(journal, Path.of(target));
            assertThatThrownBy(() -> directory.loadIdentity(2))
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(InvalidDiskException.class)
                    .hasMessageContaining(journal.toString());
            Files.delete(journal);
        }
    }

    @Test
    void quarantineMovesOnlyOwnFilesAndLeavesEmptyNode() throws IOException {
        Files.write(Files.createDirectory(path.resolve("membership")).resolve("state"), new byte[] {1});
        Files.writeString(path.resolve("notes.txt"), "the operator's");
        assertThatThrownBy(() -> directory.loadIdentity(1)).isInstanceOf(InvalidDiskException.class);

        Path quarantine = directory.quarantine();

        assertThat(quarantine.resolve("membership/state")).hasBinaryContent(new byte[] {1});
        assertThat(path.resolve("notes.txt")).exists();
        assertThat(directory.loadIdentity(1).runs()).isEmpty();
        assertThat(directory.read("state")).isNull();
    }

    @Test
    void detectsFilesThatAreOlderThanIdentity() throws IOException {
        Identity identity = directory.loadIdentity(1).addRun(HOST_ID, new Progress(2, 11, 500));

        assertThatThrownBy(() -> identity.addRun(HOST_ID, new Progress(3, 12, 499)))
                .isInstanceOf(InvalidDiskException.class);
        assertThatThrownBy(() -> identity.addRun(HOST_ID, new Progress(2, 12, 500)))
                .isInstanceOf(InvalidDiskException.class);
        assertThatThrownBy(() -> identity.addRun(new UUID(3, 4), new Progress(3, 12, 500)))
                .isInstanceOf(InvalidDiskException.class);
    }

    @Test
    void coversExactlyWhatEarlierRunsMadeDurable() throws IOException {
        Identity identity = directory
                .loadIdentity(1)
                .addRun(HOST_ID, new Progress(1, 11, 0))
                .addRun(HOST_ID, new Progress(2, 12, 500))
                .addRun(HOST_ID, new Progress(3, 13, 900));

        assertThat(Progress.NONE.isCoveredBy(identity.runs())).isTrue();
        assertThat(new Progress(1, 11, 500).isCoveredBy(identity.runs())).isTrue();
        assertThat(new Progress(3, 13, 5000).isCoveredBy(identity.runs()))
                .as("the current run")
                .isTrue();
        assertThat(new Progress(1, 11, 501).isCoveredBy(identity.runs()))
                .as("hidden by later writes")
                .isFalse();
        assertThat(new Progress(2, 99, 0).isCoveredBy(identity.runs()))
                .as("a lost run with a reused incarnation")
                .isFalse();
        assertThat(new Progress(4, 14, 0).isCoveredBy(identity.runs())).isFalse();
    }

    @Test
    void acceptsObservationOlderThanRetainedHistory() throws IOException {
        Identity identity = directory.loadIdentity(1);
        for (int run = 1; run <= Progress.MAX_RUN_COUNT + 1; run++) {
            identity = identity.addRun(HOST_ID, new Progress(run, run, run));
        }

        assertThat(identity.runs()).hasSize(Progress.MAX_RUN_COUNT);
        assertThat(new Progress(1, 1, 2).isCoveredBy(identity.runs())).isTrue();
    }

    @Test
    void rejectsObservationOfARunBeforeTheFirstRecordedOne() throws IOException {
        Identity identity = directory.loadIdentity(1).addRun(HOST_ID, new Progress(2, 12, 0));

        assertThat(new Progress(1, 11, 100).isCoveredBy(identity.runs())).isFalse();
    }

    @Test
    void readsObservationsOfFormatVersion2() throws IOException {
        Map<Integer, Progress> peers = Map.of(7, new Progress(2, 12, 100));
        RecordFile.write(path.resolve("observations"), 2, Map.of("peers", peers));

        assertThat(directory.loadLegacyObservations()).isEqualTo(peers);
    }

    @ParameterizedTest
    @ValueSource(strings = {"identity", "cluster", "schema", "roles", "clock", "addresses"})
    void detectsMissingMembershipFile(String name) throws IOException {
        Identity identity = directory.loadIdentity(1);
        assertThat(directory.read(name)).isNull();
        directory.write(name, new byte[] {1});
        directory.saveIdentity(identity);
        Files.delete(path.resolve("membership").resolve(name));

        directory.loadIdentity(1);

        assertThatThrownBy(() -> directory.read(name)).hasCauseInstanceOf(InvalidDiskException.class);
    }

    @Test
    void detectsMembershipFileOfAnotherDirectory(@TempDir Path otherPath) throws IOException {
        try (DataDirectory other = DataDirectory.lock(otherPath)) {
            other.loadIdentity(1);
            other.write("schema", new byte[] {2});
        }
        directory.loadIdentity(1);
        directory.write("cluster", new byte[] {1});
        Files.copy(otherPath.resolve("membership/schema"), path.resolve("membership/schema"));

        directory.loadIdentity(1);

        assertThat(directory.read("cluster")).containsExactly(1);
        assertThatThrownBy(() -> directory.read("schema")).hasCauseInstanceOf(InvalidDiskException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void markerOfAnOlderDirectoryIsKeptOnlyWithASchema(boolean hasSchema) throws IOException {
        RecordFile.write(path.resolve("identity"), 3, new Identity(1, HOST_ID, List.of()));
        Path membership = Files.createDirectory(path.resolve("membership"));
        Files.write(membership.resolve(hasSchema ? "schema" : "cluster"), new byte[] {1});
        Files.write(membership.resolve("clock"), new byte[] {1});
        DiskMarker.create(path, HOST_ID, new Progress(1, 2, 3));

        directory.loadIdentity(1);

        assertThat(DiskMarker.readProgress(path, HOST_ID).isPresent()).isEqualTo(hasSchema);
    }

    @Test
    void refusesOlderDirectoryWithoutAClockFileAndLeavesItsFormat() throws IOException {
        RecordFile.write(path.resolve("identity"), 3, new Identity(1, HOST_ID, List.of()));
        Path membership = Files.createDirectory(path.resolve("membership"));
        Files.write(membership.resolve("schema"), new byte[] {1});
        byte[] identity = Files.readAllBytes(path.resolve("identity"));

        assertThatThrownBy(() -> directory.loadIdentity(1))
                .isNotInstanceOf(InvalidDiskException.class)
                .hasMessageContaining("with its own release");

        assertThat(path.resolve("identity")).hasBinaryContent(identity);
        assertThat(membership.resolve("schema")).hasSize(1);
    }

    @Test
    void detectsMissingRolesOfAnOlderDirectory() throws IOException {
        RecordFile.write(path.resolve("identity"), 3, new Identity(1, HOST_ID, List.of()));
        Path membership = Files.createDirectory(path.resolve("membership"));
        for (String name : List.of("schema", "clock")) {
            Files.write(membership.resolve(name), new byte[] {1});
        }

        DiskMarker.create(path, HOST_ID, new Progress(1, 2, 3));

        directory.loadIdentity(1);
        directory.loadIdentity(1);

        assertThat(DiskMarker.readProgress(path, HOST_ID)).isPresent();
        assertThat(directory.mayHaveLostRoles()).isTrue();
        directory.markRolesCurrent();
        assertThat(directory.mayHaveLostRoles()).isFalse();
    }

    @Test
    void resumesInterruptedMigrationOfMembershipFiles() throws IOException {
        RecordFile.write(path.resolve("identity"), 3, new Identity(1, null, List.of()));
        Path membership = Files.createDirectory(path.resolve("membership"));
        Files.write(membership.resolve("cluster"), new byte[] {1});
        Files.write(membership.resolve("schema"), new byte[] {2});
        Path unreadableFile = Files.createDirectory(membership.resolve("roles"));
        assertThatThrownBy(() -> directory.loadIdentity(1)).isInstanceOf(IOException.class);
        Files.delete(unreadableFile);

        directory.loadIdentity(1);
        Files.delete(membership.resolve("schema"));

        assertThat(directory.read("cluster")).containsExactly(1);
        assertThatThrownBy(() -> directory.read("schema")).hasCauseInstanceOf(InvalidDiskException.class);
    }
}
