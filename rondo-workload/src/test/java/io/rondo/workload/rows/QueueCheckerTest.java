package io.rondo.workload.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.workload.check.Violations;
import org.junit.jupiter.api.Test;

class QueueCheckerTest {
    @Test
    void reportsDeletedAndSkippedEntries() {
        Violations violations = new Violations();
        QueueChecker checker = new QueueChecker(0, 10, violations);
        checker.acknowledgeDelete(checker.assignPosition());
        int position = checker.assignPosition();
        checker.checkHead(checker.getFloor(), position, 11);
        checker.checkRemainingEntry(11);
        assertThat(violations.getCount()).isZero();

        checker.checkHead(checker.getFloor(), position, 10);
        checker.checkHead(checker.getFloor(), position, 12);
        checker.checkHead(checker.getFloor(), position, null);
        checker.checkRemainingEntry(10);
        assertThat(violations.getCount()).isEqualTo(4);
    }
}
