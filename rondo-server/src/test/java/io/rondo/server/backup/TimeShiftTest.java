package io.rondo.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.testing.KnownBug;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeShiftTest {
    private static final long ELAPSED_MINUTES = 30;

    /** Each argument is the error of a clock in minutes. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "no error,                                       0,   0,  0,   0,   0,   0",
        "source founded with fast clocks,               60,   0,  0,   0,   0,   0",
        "source founded with slightly fast clocks,      10,   0,  0,   0,   0,   0",
        "backup of release 0.5.0 from a fast source,    60,    ,  0,   0,   0,   0",
        "source whose clocks are still fast,            60,  60,  0,   0,   0,   0",
        "source whose clocks have become fast,           0,  10,  0,   0,   0,   0",
        "source after an uncounted outage,             -60,   0,  0,   0,   0,   0",
        "target with fast clocks,                        0,   0,  0,  60,  60,   0",
        "target with slow clocks,                        0,   0,  0, -60, -60,   0",
        "backup command with a fast clock,               0,   0, 60,   0,   0,   0",
        "restore command with a fast clock,              0,   0,  0,   0,   0,  60",
        "all wall clocks slow during the backup,         0, -60,-60,   0,   0,   0",
        "all wall clocks fast during the restore,        0,   0,  0,   0,  60,  60"
    })
    void cellsAgeByTheElapsedTime(
            String description,
            long sourceCluster,
            @Nullable Long sourceCalendar,
            long backupCommand,
            long targetCluster,
            long targetCalendar,
            long restoreCommand) {
        long pointMicros = toMicros(sourceCluster);
        BackupMetadata source = createMetadata(pointMicros, sourceCalendar == null ? 0 : toMicros(sourceCalendar));
        BackupMetadata target =
                createMetadata(toMicros(ELAPSED_MINUTES + targetCluster), toMicros(ELAPSED_MINUTES + targetCalendar));

        TimeShift shift = TimeShift.create(
                source, pointMicros, toMicros(backupCommand), target, toMicros(ELAPSED_MINUTES + restoreCommand));

        KnownBug.Assertion<RuntimeException> assertion =
                () -> assertThat(target.clusterMicros() - (pointMicros + shift.micros()))
                        .as(description)
                        .isEqualTo(TimeUnit.MINUTES.toMicros(ELAPSED_MINUTES));
        if (sourceCluster > 0 && sourceCluster < ELAPSED_MINUTES) {
            KnownBug.expectFailure("W23", assertion);
            assertThat(target.clusterMicros() - (pointMicros + shift.micros()))
                    .isEqualTo(TimeUnit.MINUTES.toMicros(ELAPSED_MINUTES - sourceCluster));
        } else {
            assertion.run();
        }
    }

    /** W252, W366. The arguments are the error of the target's cluster time and the expected shift, in minutes. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({"after an outage, -20, 0", "after a step of the clock, 60, 0", "copy from before the point, -90, -90"})
    void sameClusterShiftsCellsOnlyIfItHasNotReachedThePoint(
            String description, long targetCluster, long expectedShift) {
        long pointMicros = toMicros(0);
        long nowMicros = toMicros(ELAPSED_MINUTES);
        BackupMetadata target = createMetadata(toMicros(ELAPSED_MINUTES + targetCluster), nowMicros);

        TimeShift shift =
                TimeShift.create(createMetadata(pointMicros, pointMicros), pointMicros, pointMicros, target, nowMicros);

        assertThat(shift.selectForSameCluster().micros())
                .as(description)
                .isEqualTo(TimeUnit.MINUTES.toMicros(expectedShift));
    }

    private static BackupMetadata createMetadata(long clusterMicros, long calendarMicros) {
        return new BackupMetadata(1, clusterMicros, calendarMicros, new byte[0], new byte[0]);
    }

    private static long toMicros(long minutesAfterBackup) {
        return TimeUnit.DAYS.toMicros(20_000) + TimeUnit.MINUTES.toMicros(minutesAfterBackup);
    }
}
