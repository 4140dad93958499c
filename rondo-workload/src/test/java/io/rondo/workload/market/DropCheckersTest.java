package io.rondo.workload.market;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.workload.check.Violations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DropCheckersTest {
    private final Violations violations = new Violations();
    private final ClaimChecker claims = new ClaimChecker(violations);
    private final StockChecker stock = new StockChecker(10, violations);

    @Test
    void acceptsAWinnerWhoseAnswerWasLost() {
        claims.recordUnknownClaim(1);
        claims.checkRejectedClaim(0, 2, 1L);
        claims.checkFinalOwner(0, 1L);

        assertThat(violations.getExamples()).isEmpty();
    }

    @Test
    void reportsTwoWinners() {
        claims.checkAppliedClaim(0, 1);
        claims.checkAppliedClaim(0, 2);

        assertThat(violations.getExamples()).singleElement().asString().contains("two owners");
    }

    @Test
    void reportsAWinnerWhoWasRejected() {
        claims.checkRejectedClaim(0, 1, 1L);
        claims.checkFinalOwner(0, 1L);

        assertThat(violations.getExamples()).singleElement().asString().contains("not told");
    }

    @Test
    void reportsALostClaimAndARejectionWithoutOwner() {
        claims.checkAppliedClaim(0, 1);
        claims.checkFinalOwner(0, null);
        claims.checkRejectedClaim(1, 2, null);

        assertThat(violations.getCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"9, false, 1", "8, false, 0", "7, false, 0", "6, false, 1", "6, true, 0", "9, true, 1", "-1, true, 1"})
    void boundsTheFinalStockByTwoSalesAndOneUnknownOutcome(long finalStock, boolean shared, long violationCount) {
        stock.checkSale(false);
        stock.checkSale(false);
        stock.recordError(true);
        stock.recordError(false);

        stock.checkFinalStock(finalStock, shared);

        assertThat(violations.getCount()).isEqualTo(violationCount);
    }

    @Test
    void reportsASaleAfterSellingOutAndARefusalWithStockLeft() {
        stock.recordSoldOut();
        stock.checkSale(stock.isSoldOut());
        stock.checkFinalStock(9, false);

        assertThat(violations.getCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"2, false, 0", "1, false, 1", "1, true, 0", "0, true, 1", "3, true, 1"})
    void comparesDeliveredItemsWithTheStock(long deliveredCount, boolean shared, long violationCount) {
        stock.checkSale(false);

        stock.checkDeliveredCount(deliveredCount, 8, shared);

        assertThat(violations.getCount()).isEqualTo(violationCount);
    }
}
