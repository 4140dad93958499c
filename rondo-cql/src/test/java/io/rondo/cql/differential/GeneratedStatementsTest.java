package io.rondo.cql.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.CqlException;
import io.rondo.cql.testing.TestSession;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The statements of {@link DifferentialCheck}, checked for what needs no second server. */
final class GeneratedStatementsTest {
    static IntStream getSeeds() {
        return IntStream.rangeClosed(1, 40);
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void pagingChangesNoResultAndOnlyCqlErrorsOccur(int seed) {
        Scenario scenario = Scenario.generate(seed, 300);
        TestSession session = new TestSession(
                TypeSample.USER_TYPE_DEFINITION, scenario.table().definition());
        int resultRowCount = 0;
        for (GeneratedStatement statement : scenario.statements()) {
            String cql = statement.withLiterals();
            List<String> rows;
            try {
                rows = session.run(cql);
            } catch (CqlException e) {
                continue;
            }
            for (int pageSize = 1; statement.isSelect() && pageSize <= 3; pageSize++) {
                assertThat(session.runPaged(cql, pageSize))
                        .as("%s; %s; page size %d", scenario.table().definition(), cql, pageSize)
                        .isEqualTo(rows);
            }
            resultRowCount += rows.size();
        }
        assertThat(resultRowCount).isPositive();
    }
}
