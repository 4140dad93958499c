package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.re2j.Pattern;
import io.rondo.cql.testing.TestSession;
import java.lang.reflect.Method;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RegexpsTest {
    private static final String WIDE_CLASS = "[\\x{4E00}-\\x{FFEE}]?";

    private final TestSession session = new TestSession();

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(?i)[a-z\\x{00C0}-\\x{FFFF}]+",
                "(?i)\u1c80",
                "(?i)\\\u1c88",
                "(?si:a|\\x{0000001c84})",
                "(?i)\\Qa\u1c80",
                "(?i)[^\\300-\\x{1c80}]",
                "(?i)[]-\u1c80]",
                "(?i)[^]-\u1c80]",
                "(?i)[\\d\\pL[:alpha:]\\t-\u1c80]",
                "(?i)[a-z--\u1c80]",
                "(?i)[)](?-i:a)[\\xff-\uffff]",
                "(?i)((?-i)a)\u1c80",
                "((?i)\\)\\Q)\\E\u1c80)",
                "(?i)(?P<name>\u1c80",
                "(?i)[\u1c80",
            })
    void patternWhoseCaseFoldingNeverEndsIsRefused(String pattern) {
        assertThatThrownBy(() -> Regexps.compilePattern(pattern)).hasMessageContaining("from U+1C80 to U+1C88");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[a-z\\x{00C0}-\\x{FFFF}]+",
                "(?i)[\\x00-\\x{10FFFF}]",
                "(?i)[\\x{C0}-\\x{1C7F}\\x{1C89}-\\x{FFFF}]",
                "(?i)(?-i:[\\x{C0}-\\x{FFFF}])",
                "(?i:a)\u1c80((?i)a)\u1c80",
                "(?i)a-\uffff[\\w-\uffff][a-]\uffff",
                "(?i)(?s-i)\u1c80",
                "[(?i)]\\Q(?i)\\E\\(?i\\)\u1c80",
                "(?i)\\p{Cyrillic}\\PL",
            })
    void patternThatRelease07CanHaveStoredIsCompiled(String pattern) {
        assertThat(Regexps.compilePattern(pattern).pattern()).isEqualTo(pattern);
    }

    /** Another version of the JDK or of RE2/J can change this set. */
    @Test
    void onlyTheKnownCodePointsHaveNoCycleOfCaseVariants() throws ReflectiveOperationException {
        Method fold = Class.forName("com.google.re2j.Unicode").getDeclaredMethod("simpleFold", int.class);
        fold.setAccessible(true);
        for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
            int variant = (int) fold.invoke(null, codePoint);
            for (int step = 0; step < 8 && variant != codePoint; step++) {
                variant = (int) fold.invoke(null, variant);
            }
            boolean isKnown = codePoint >= RegexpCost.FIRST_UNFOLDABLE && codePoint <= RegexpCost.LAST_UNFOLDABLE;
            assertThat(variant != codePoint).as("U+%X", codePoint).isEqualTo(isKnown);
        }
    }

    @Test
    void patternIsCompiledOnce() {
        Pattern pattern = Regexps.compilePattern("[a-z]+");

        assertThat(Regexps.compilePattern("[a-z]+")).isSameAs(pattern);
    }

    @Test
    void batchCarriesEachPatternOnce() {
        String pattern = "a?".repeat(500);
        session.define("CREATE TABLE t (id int PRIMARY KEY"
                + concatenate(8, index -> ", c%d text CHECK REGEXP() = '%s'".formatted(index, pattern)) + ")");
        String updates = concatenate(
                255,
                index -> IntStream.range(0, 8)
                        .filter(column -> ((index + 1) >> column & 1) != 0)
                        .mapToObj("c%d = 'a'"::formatted)
                        .collect(Collectors.joining(", ", "UPDATE t SET ", " WHERE id = 1;")));

        session.run("BEGIN BATCH " + updates + " APPLY BATCH");

        assertThat(session.getDatabase().getCommands().getLast().encode().length)
                .isLessThan(32 << 10);
        session.assertInvalid("UPDATE t SET c0 = 'a', c7 = 'b' WHERE id = 1", "of column c7");
    }

    @Test
    void compilationOfATableIsBounded() {
        for (String pattern : List.of("(?i)" + WIDE_CLASS.repeat(50), "\\pL|".repeat(150))) {
            String columns = concatenate(8, index -> ", c%d text CHECK REGEXP() = '%s%1$d'".formatted(index, pattern));

            assertThatThrownBy(() -> session.define("CREATE TABLE t (id int PRIMARY KEY" + columns + ")"))
                    .hasMessageContaining("steps to compile the regular expressions of a table");
        }
    }

    @Test
    void compilationOfARequestIsBounded() {
        for (int index = 0; index < 30; index++) {
            session.define("CREATE TABLE t%d (id int PRIMARY KEY, v text CHECK REGEXP() = '(?i)%s')"
                    .formatted(index, WIDE_CLASS.repeat(50)));
        }
        IntFunction<String> insert = "INSERT INTO t%d (id, v) VALUES (1, '');"::formatted;

        session.assertInvalid(
                "BEGIN BATCH " + concatenate(30, insert) + " APPLY BATCH", "regular expressions of the request");

        session.run("BEGIN BATCH " + concatenate(20, insert) + " APPLY BATCH");
    }

    private static String concatenate(int count, IntFunction<String> part) {
        return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining());
    }
}
