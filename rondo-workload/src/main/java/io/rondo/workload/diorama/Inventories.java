package io.rondo.workload.diorama;

import io.rondo.workload.check.Payload;
import io.rondo.workload.check.RowLayout;
import io.rondo.workload.load.Players;
import java.util.SplittableRandom;

/** The number of items of each player, in whole pages, and how often each item is chosen. */
final class Inventories {
    /** The length of a slice, and of a batch of the preload. */
    static final int ITEMS_PER_PAGE = 20;

    /** With a log-normal distribution of this shape, the median is 0.6 times the mean, and one in 100 is above 6 times the mean. */
    private static final double SIZE_SIGMA = 1;

    /** Multiplying by this prime permutes the items, so that the frequent ones are not adjacent. */
    private static final long ITEM_STRIDE = Integer.MAX_VALUE;

    private final Players players;

    /** Empty if every player has one page. The last element is the number of all pages. */
    private final int[] firstPages;

    /** @param meanItemCount the default of one page gives every player that size */
    Inventories(Players players, int meanItemCount) {
        if (meanItemCount < ITEMS_PER_PAGE) {
            throw new IllegalArgumentException(
                    "The mean number of items must be at least " + ITEMS_PER_PAGE + ", but is " + meanItemCount);
        }
        this.players = players;
        firstPages = new int[meanItemCount == ITEMS_PER_PAGE ? 0 : players.count() + 1];
        long pageCount = 0;
        for (int player = 0; player + 1 < firstPages.length; player++) {
            // The size follows from the ID, so that all generators and runs agree on it.
            double gaussian = new SplittableRandom(players.ids().applyAsLong(player)).nextGaussian();
            double itemCount = meanItemCount * Math.exp(SIZE_SIGMA * gaussian - SIZE_SIGMA * SIZE_SIGMA / 2);
            pageCount += Math.max(1, Math.round(itemCount / ITEMS_PER_PAGE));
            if (pageCount * ITEMS_PER_PAGE > Integer.MAX_VALUE) {
                throw new IllegalArgumentException("One generator handles at most " + Integer.MAX_VALUE
                        + " items, which " + players.count() + " players with a mean of " + meanItemCount + " exceed");
            }
            firstPages[player + 1] = (int) pageCount;
        }
    }

    /** The number of pages of the players before {@code player}. */
    int getFirstPage(int player) {
        return firstPages.length == 0 ? player : firstPages[player];
    }

    RowLayout createLayout(int playerCount) {
        return new RowLayout(
                players.ids(), playerCount, player -> ITEMS_PER_PAGE * getFirstPage(player), Payload.ROW_PAYLOAD_BYTES);
    }

    /** Equal inventories choose uniformly. In uneven ones, an item's frequency is inversely proportional to its rank. */
    int chooseItem(int player, SplittableRandom random) {
        if (firstPages.length == 0) {
            return random.nextInt(ITEMS_PER_PAGE);
        }
        int itemCount = ITEMS_PER_PAGE * (firstPages[player + 1] - firstPages[player]);
        long rank = (long) Math.pow(itemCount + 1, random.nextDouble());
        return (int) (rank * ITEM_STRIDE % itemCount);
    }

    /** The first item of a slice. */
    int choosePageStart(int player, SplittableRandom random) {
        return firstPages.length == 0 ? 0 : chooseItem(player, random) / ITEMS_PER_PAGE * ITEMS_PER_PAGE;
    }
}
