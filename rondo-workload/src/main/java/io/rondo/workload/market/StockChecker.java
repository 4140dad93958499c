package io.rondo.workload.market;

import io.rondo.workload.check.Violations;
import java.util.concurrent.atomic.LongAdder;

/** Checks that a stock falls by one for each sale and never below zero. Thread-safe. */
final class StockChecker {
    private final long initialStock;
    private final Violations violations;
    private final LongAdder saleCount = new LongAdder();
    private final LongAdder unknownCount = new LongAdder();
    private volatile boolean soldOut;

    StockChecker(long initialStock, Violations violations) {
        this.initialStock = initialStock;
        this.violations = violations;
    }

    long getInitialStock() {
        return initialStock;
    }

    /** Returns whether a completed request has been refused for lack of stock. */
    boolean isSoldOut() {
        return soldOut;
    }

    /** Records a sale that started after {@link #isSoldOut} returned {@code wasSoldOut}. */
    void checkSale(boolean wasSoldOut) {
        saleCount.increment();
        if (wasSoldOut) {
            violations.add("A sale was applied although an earlier request had found the stock at 0");
        }
    }

    void recordSoldOut() {
        soldOut = true;
    }

    void recordError(boolean mayHaveApplied) {
        if (mayHaveApplied) {
            unknownCount.increment();
        }
    }

    /** Checks the stored stock after all requests have ended. {@code shared} allows sales by other generators. */
    void checkFinalStock(long stock, boolean shared) {
        long decrease = initialStock - stock;
        if (stock < 0 || (soldOut && stock > 0)) {
            violations.add("The final stock is " + stock + (soldOut ? ", but a sale was refused" : ""));
        }
        if (decrease < saleCount.sum() || (!shared && decrease > saleCount.sum() + unknownCount.sum())) {
            violations.add("The stock fell by " + decrease + ", but " + saleCount.sum()
                    + " sales were acknowledged and " + unknownCount.sum() + " have an unknown outcome");
        }
    }

    /** Checks the number of items that this generator's players gained. */
    void checkDeliveredCount(long deliveredCount, long stock, boolean shared) {
        long decrease = initialStock - stock;
        if (deliveredCount < saleCount.sum() || (shared ? deliveredCount > decrease : deliveredCount != decrease)) {
            violations.add("Players gained " + deliveredCount + " items, but the stock fell by " + decrease + " and "
                    + saleCount.sum() + " sales were acknowledged");
        }
    }
}
