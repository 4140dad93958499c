package io.rondo.workload.diorama;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.workload.check.RowLayout;
import io.rondo.workload.load.Players;
import java.util.IntSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class InventoriesTest {
    private static final int PLAYER_COUNT = 20_000;

    @Test
    void sizesAreUnevenWithTheRequestedMean() {
        RowLayout layout = createLayout(0, 2500);
        IntSummaryStatistics sizes =
                IntStream.range(0, PLAYER_COUNT).map(layout::countRows).summaryStatistics();

        assertThat(sizes.getAverage()).isBetween(2400.0, 2600.0);
        assertThat(sizes.getMin()).isBetween(20, 100);
        assertThat(sizes.getMax()).isGreaterThan(25_000);
        assertThat(createLayout(100, 2500).countRows(5)).isEqualTo(layout.countRows(105));
    }

    @Test
    void defaultSizesAreEqual() {
        assertThat(IntStream.range(0, PLAYER_COUNT).map(createLayout(0, 20)::countRows))
                .containsOnly(20);
    }

    @Test
    void everyItemIsChosenAndBelongsToItsPlayer() {
        Inventories inventories = new Inventories(new Players(PLAYER_COUNT, player -> player), 200);
        RowLayout layout = inventories.createLayout(PLAYER_COUNT);
        SplittableRandom random = new SplittableRandom(1);

        assertThat(IntStream.generate(() -> inventories.chooseItem(3, random))
                        .limit(200_000)
                        .distinct())
                .hasSize(layout.countRows(3))
                .allMatch(item -> layout.findPartition(layout.getRowIndex(3, item)) == 3);
    }

    @Test
    void refusesSizesOutsideTheLimits() {
        assertThatThrownBy(() -> createLayout(0, 19)).hasMessageContaining("at least 20");
        assertThatThrownBy(() -> createLayout(0, 1_000_000)).hasMessageContaining("at most");
    }

    private static RowLayout createLayout(long firstPlayer, int meanItemCount) {
        return new Inventories(new Players(PLAYER_COUNT, player -> firstPlayer + player), meanItemCount)
                .createLayout(PLAYER_COUNT);
    }
}
