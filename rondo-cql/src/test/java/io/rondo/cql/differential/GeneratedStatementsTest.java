package io.rondo.cql.differential;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.CqlException;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.syntax.StatementTemplate;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Literals;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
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

    @ParameterizedTest
    @MethodSource("getSeeds")
    void templateHasTheEffectOfItsStatement(int seed) {
        Scenario scenario = Scenario.generate(seed, 300);
        TestSession literal = new TestSession(
                TypeSample.USER_TYPE_DEFINITION, scenario.table().definition());
        TestSession templated = new TestSession(
                TypeSample.USER_TYPE_DEFINITION, scenario.table().definition());
        int templateCount = 0;
        for (GeneratedStatement statement : scenario.statements()) {
            String cql = statement.withLiterals();
            StatementTemplate template = StatementTemplate.extract(cql);
            templateCount += template == null ? 0 : 1;
            assertThat(getOutcome(() -> template == null ? templated.run(cql) : runTemplate(templated, template)))
                    .as(cql)
                    .isEqualTo(getOutcome(() -> literal.run(cql)));
        }
        assertThat(templateCount).isPositive();
    }

    private static List<String> runTemplate(TestSession session, StatementTemplate template) {
        Plan plan = session.prepare(template.text());
        assertThat(plan.getVariables()).hasSameSizeAs(template.literals());
        byte[][] values = new byte[template.literals().size()][];
        Arrays.setAll(
                values,
                index -> Literals.parseAs(
                        template.literals().get(index),
                        "",
                        plan.getVariables().get(index).type()));
        return session.run(plan, values);
    }

    private static List<String> getOutcome(Supplier<List<String>> statement) {
        try {
            return statement.get();
        } catch (CqlException e) {
            return List.of("error " + e.getCode());
        }
    }
}
