package io.rondo.cql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StatementTemplateTest {
    @Test
    void replacesWholeOperandsAndKeepsNamesAndComments() {
        StatementTemplate template = StatementTemplate.extract(
                "UPDATE t /* = 1 */ USING TTL 5 SET \"a = 2\" = '🗡 it''s ?', b=-1.5 WHERE k IN (0x01, true) IF c<3");

        assertThat(template.text())
                .isEqualTo("UPDATE t /* = 1 */ USING TTL ? SET \"a = 2\" = ?, b=? WHERE k IN (?, ?) IF c<?");
        assertThat(template.literals())
                .extracting(Expression.Literal::text)
                .containsExactly("5", "🗡 it's ?", "-1.5", "01", "true", "3");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "SELECT 1 FROM t",
                "SELECT * FROM t WHERE k = 1 + 2",
                "SELECT * FROM t WHERE k = ? AND c = 1",
                "INSERT INTO t (k, v) VALUES (1, f(2, 3))",
                "INSERT INTO t (k, v) VALUES (1, [null, 3, null])",
                "UPDATE t USING REQUEST_ID now() SET v = 1 WHERE k = 1",
                "CREATE ROLE r WITH PASSWORD = 'secret'"
            })
    void leavesOtherStatementsAlone(String statement) {
        assertThat(StatementTemplate.extract(statement)).isNull();
    }
}
