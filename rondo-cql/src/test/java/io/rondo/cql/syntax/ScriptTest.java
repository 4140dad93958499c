package io.rondo.cql.syntax;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptTest {
    @Test
    void splitsOnlyBetweenStatements() {
        Script script = Script.split("""
                -- one; two
                USE "a;b";;
                BEGIN BATCH DELETE FROM t WHERE k = 'x;'; APPLY BATCH; /* ; */
                begin transaction select * from t; commit transaction;
                """);
        assertThat(script.isComplete()).isTrue();
        assertThat(script.parts())
                .containsExactly(
                        new Script.Part("USE \"a;b\"", "use", 2),
                        new Script.Part("BEGIN BATCH DELETE FROM t WHERE k = 'x;'; APPLY BATCH", "begin", 3),
                        new Script.Part("begin transaction select * from t; commit transaction", "begin", 4));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "USE a",
                "SELECT 'a; DROP TABLE t;",
                "SELECT $$a; DROP TABLE t;",
                "/* a; DROP TABLE t;",
                "BEGIN BATCH DELETE FROM t WHERE k = 1;"
            })
    void keepsAnUnfinishedStatementWhole(String text) {
        assertThat(Script.split(text).isComplete()).isFalse();
        assertThat(Script.split(text).parts()).extracting(Script.Part::text).containsExactly(text);
    }

    @Test
    void helpEndsWithItsLine() {
        Script script = Script.split("HELP\r\nUSE a;\nhelp copy -- text\nBEGIN BATCH; APPLY BATCH;\nHELP;\nEXIT");

        assertThat(script.parts())
                .extracting(Script.Part::text)
                .containsExactly("HELP", "USE a", "help copy", "BEGIN BATCH; APPLY BATCH", "HELP", "EXIT");
        assertThat(script.isComplete()).isTrue();
    }
}
