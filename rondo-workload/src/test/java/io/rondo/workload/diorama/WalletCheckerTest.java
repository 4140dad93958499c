package io.rondo.workload.diorama;

import static io.rondo.workload.check.TestRows.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.workload.check.Payload;
import io.rondo.workload.check.Violations;
import io.rondo.workload.load.Response;
import java.util.List;
import org.junit.jupiter.api.Test;

class WalletCheckerTest {
    private final Violations violations = new Violations();
    private final WalletChecker checker = new WalletChecker(player -> player, 1, 1, violations);

    @Test
    void learnsVersionsFromReadsAndRejections() {
        checker.checkRead(0, 0, List.of(createRow(3L, checker.encodeVersion(0, 3))));
        assertThat(checker.getFloor(0)).isEqualTo(3);

        checker.checkCas(0, 3, new Response(false, List.of(createRow(false, 5L)), null));
        assertThat(checker.getFloor(0)).isEqualTo(5);
        assertThat(violations.getExamples()).isEmpty();
    }

    @Test
    void reportsAMissingRow() {
        checker.checkRead(0, 0, List.of());
        checker.checkCas(0, 0, new Response(false, List.of(createRow(false)), null));

        assertThat(violations.getCount()).isEqualTo(2);
    }

    @Test
    void reportsColumnsOfDifferentWrites() {
        checker.checkRead(0, 0, List.of(createRow(4L, checker.encodeVersion(0, 3))));

        assertThat(violations.getCount()).isOne();
    }

    @Test
    void reportsAWinnerInAnotherGenerator() {
        checker.checkCas(0, 0, new Response(true, List.of(), null));

        checker.checkRead(0, 1, List.of(createRow(1L, WalletChecker.encodePayload(new Payload(2, 1), 0))));

        assertThat(violations.getExamples()).singleElement().asString().startsWith("Two CASes");
    }
}
