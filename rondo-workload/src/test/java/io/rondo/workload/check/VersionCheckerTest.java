package io.rondo.workload.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VersionCheckerTest {
    private final Violations violations = new Violations();
    private final VersionChecker checker = new VersionChecker(1, _ -> "the row", violations);

    @Test
    void reportsAnOldVersionOnlyIfTheReadStartedLater() {
        long earlyFloor = checker.getFloor(0);
        checker.checkAppliedCas(0, 0);
        checker.checkObservedVersion(0, earlyFloor, 0);
        assertThat(violations.getCount()).isZero();

        checker.checkObservedVersion(0, checker.getFloor(0), 0);
        assertThat(violations.getExamples()).singleElement().asString().contains("Stale read");
    }

    @Test
    void reportsARejectedCasThatReturnsItsExpectedVersionOrAnOlderOne() {
        checker.checkRejectedCas(0, 5, 6);
        assertThat(violations.getCount()).isZero();

        checker.checkRejectedCas(0, 6, 6);
        checker.checkRejectedCas(0, 6, 5);
        assertThat(violations.getCount()).isEqualTo(2);
    }

    @Test
    void reportsASecondWinnerThatIsAnsweredLate() {
        for (long version : new long[] {0, 100, 102, 101, 120, 131, 1}) {
            checker.checkAppliedCas(0, version);
        }
        assertThat(violations.getCount()).isZero();

        checker.checkAppliedCas(0, 100);
        assertThat(violations.getExamples()).singleElement().asString().contains("expected version 100");
    }

    @Test
    void reportsAnotherGeneratorsValueForAVersionThatThisOneWrote() {
        checker.checkAppliedCas(0, 7);
        checker.checkForeignVersion(0, 7);
        checker.checkForeignVersion(0, 9);
        assertThat(violations.getCount()).isZero();

        checker.checkForeignVersion(0, 8);
        assertThat(violations.getCount()).isOne();
    }
}
