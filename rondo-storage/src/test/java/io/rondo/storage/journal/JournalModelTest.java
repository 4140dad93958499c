package io.rondo.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** Random appends, releases, I/O errors and crashes, also during recovery and recycling. */
class JournalModelTest {
    @Property(tries = 500, shrinking = ShrinkingMode.OFF)
    void restartKeepsEverySyncedAndUnreleasedRecord(@ForAll long seed) throws IOException {
        SplittableRandom random = new SplittableRandom(seed);
        JournalFixture fixture = new JournalFixture();
        List<NavigableMap<Long, String>> appendedRecords = List.of(new TreeMap<>(), new TreeMap<>());
        long[] releasedPositions = new long[JournalFixture.LOOP_COUNT];
        for (int restart = 0; restart < 8; restart++) {
            fixture.directory.remainingOperationCount = random.nextInt(60);
            runOperations(random, fixture, appendedRecords, releasedPositions);
            if (fixture.journal.writeFrame() && random.nextBoolean()) {
                fixture.journal.syncFrame();
            }
            long[] syncedPositions = {
                fixture.getLoop(0).getSyncedPosition(), fixture.getLoop(1).getSyncedPosition()
            };
            long durableOffset = fixture.journal.getDurableOffset();
            restartJournal(random, fixture);

            assertThat(fixture.journal.getRecoveredOffset()).isGreaterThanOrEqualTo(durableOffset);
            for (int loopIndex = 0; loopIndex < JournalFixture.LOOP_COUNT; loopIndex++) {
                long endPosition = fixture.getLoop(loopIndex).getEndPosition();
                NavigableMap<Long, String> replayed = fixture.replay(loopIndex);
                long startPosition = replayed.isEmpty() ? endPosition : replayed.firstKey();
                appendedRecords.get(loopIndex).tailMap(endPosition).clear();
                assertThat(endPosition).isGreaterThanOrEqualTo(syncedPositions[loopIndex]);
                assertThat(startPosition).isLessThanOrEqualTo(Math.max(1, releasedPositions[loopIndex]));
                assertThat(replayed).isEqualTo(appendedRecords.get(loopIndex).tailMap(startPosition));
                releasedPositions[loopIndex] = startPosition;
            }
        }
    }

    private static void runOperations(
            SplittableRandom random,
            JournalFixture fixture,
            List<NavigableMap<Long, String>> appendedRecords,
            long[] releasedPositions) {
        for (int step = random.nextInt(100); step > 0; step--) {
            int loopIndex = random.nextInt(8) == 0 ? 1 : 0;
            switch (random.nextInt(8)) {
                case 0 -> fixture.journal.maintainSegments();
                case 1 -> {
                    Long position = appendedRecords
                            .get(loopIndex)
                            .floorKey(fixture.getLoop(loopIndex).getEndPosition() - random.nextInt(500));
                    if (position != null) {
                        fixture.getLoop(loopIndex).release(position);
                        releasedPositions[loopIndex] = Math.max(releasedPositions[loopIndex], position);
                    }
                }
                case 2, 3 -> {
                    if (fixture.journal.writeFrameOrSeal()) {
                        fixture.journal.syncFrame();
                    }
                }
                default -> {
                    String record = Integer.toString(step).repeat(random.nextInt(random.nextInt(20) == 0 ? 600 : 40));
                    appendedRecords.get(loopIndex).put(fixture.append(loopIndex, record), record);
                }
            }
        }
    }

    /** Restarts after a killed process or a power loss, until a recovery is not interrupted itself. */
    private static void restartJournal(SplittableRandom random, JournalFixture fixture) {
        while (true) {
            if (random.nextBoolean()) {
                int lossPercent = List.of(0, 1, 50, 100).get(random.nextInt(4));
                fixture.directory.crash(_ -> random.nextInt(100) >= lossPercent);
            }
            fixture.directory.remainingOperationCount = random.nextInt(12);
            try {
                fixture.reopen();
                return;
            } catch (IOException e) {
                assertThat(e).hasMessage("injected I/O error");
            }
        }
    }
}
