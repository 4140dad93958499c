package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.CqlException;
import io.rondo.cql.testing.TestSession;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares random conditions and values on a random row with an evaluator in plain Java, in which null is also "unknown". */
final class ExpressionPropertyTest {
    /** {@code text} has {@code @} before each column. {@code reference} throws {@link ArithmeticException} for an error. */
    private record Sample<T>(String text, Supplier<T> reference) {}

    private static final List<Long> NUMBERS =
            List.of(0L, 1L, -1L, 2L, 7L, 95L, -100L, 1L << 32, Long.MAX_VALUE, Long.MIN_VALUE);
    private static final List<String> COMPARISONS = List.of("=", "!=", "<", "<=", ">", ">=");

    private final TestSession session = new TestSession(
            "CREATE TABLE t (k int PRIMARY KEY, a bigint, b bigint, m map<int, bigint>, result bigint)");
    private final Random random = new Random();
    private final Map<String, Long> values = new HashMap<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void commandsAgreeWithTheReferenceEvaluator(long seed) {
        random.setSeed(seed);
        Set<String> outcomes = new HashSet<>();
        for (int iteration = 0; iteration < 600; iteration++) {
            insertRandomRow();
            Sample<Boolean> condition = generateCondition(3);
            Sample<Long> first = generateValue(3);
            Sample<Long> second = generateValue(3);
            String cql = """
                    BEGIN TRANSACTION LET r = (SELECT * FROM t WHERE k = 1);
                      IF %s THEN UPDATE t SET result = %s WHERE k = 1;
                      ELSE UPDATE t SET a = %s WHERE k = 1; UPDATE t SET result = %s WHERE k = 1; END IF
                    COMMIT TRANSACTION""".formatted(
                            condition.text().replace("@", "r."),
                            first.text().replace("@", "r."),
                            first.text().replace("@", ""),
                            second.text().replace("@", ""));
            String expected = evaluateReference(condition, first, second);
            assertThat(runTransaction(cql)).as(cql).isEqualTo(expected);
            outcomes.add(expected.substring(0, expected.indexOf(':')));
        }
        assertThat(outcomes).containsExactlyInAnyOrder("true", "false", "error");
    }

    private void insertRandomRow() {
        for (String name : List.of("a", "b", "m[1]")) {
            values.put(name, random.nextInt(6) == 0 ? null : choose(NUMBERS));
        }
        session.run("UPDATE t SET a = %s, b = %s, m[1] = %s, result = 42 WHERE k = 1"
                .formatted(values.get("a"), values.get("b"), values.get("m[1]")));
    }

    private String runTransaction(String cql) {
        String outcome;
        try {
            outcome = session.runWithPayload(cql, session.createRequestId()).getFirst();
        } catch (CqlException e) {
            assertThat(e.getMessage()).as(cql).containsAnyOf("overflows", "null value");
            outcome = "error";
        }
        return outcome + ": "
                + session.run("SELECT a, result FROM t WHERE k = 1").getFirst();
    }

    private String evaluateReference(Sample<Boolean> condition, Sample<Long> first, Sample<Long> second) {
        Long initial = values.get("a");
        try {
            if (Boolean.TRUE.equals(condition.reference().get())) {
                return "true: " + initial + ", " + first.reference().get();
            }
            values.put("a", first.reference().get());
            return "false: " + values.get("a") + ", " + second.reference().get();
        } catch (ArithmeticException e) {
            return "error: " + initial + ", 42";
        }
    }

    /** Each operator has a column in one operand, because an error among constants fails the request in any branch. */
    private Sample<Long> generateValue(int depth) {
        if (depth == 0 || random.nextInt(3) == 0) {
            String name = choose(List.of("a", "b", "m[1]"));
            return new Sample<>("@" + name, () -> values.get(name));
        }
        Sample<Long> stored = generateValue(depth - 1);
        Sample<Long> other = generateValueOrConstant(depth - 1);
        char operator = "+-*/%".charAt(random.nextInt(5));
        return switch (random.nextInt(8)) {
            case 0, 1 ->
                new Sample<>(
                        "coalesce(" + stored.text() + ", " + other.text() + ")",
                        () -> Optional.ofNullable(stored.reference().get()).orElseGet(other.reference()));
            case 2 ->
                new Sample<>(
                        "-(" + stored.text() + " + 0)",
                        () -> calculate(0L, '-', stored.reference().get()));
            case 3, 4 -> combineValues(other, operator, stored);
            default -> combineValues(stored, operator, other);
        };
    }

    private Sample<Long> generateValueOrConstant(int depth) {
        Long constant = choose(NUMBERS);
        return random.nextBoolean() ? generateValue(depth) : new Sample<>(constant.toString(), () -> constant);
    }

    private static Sample<Long> combineValues(Sample<Long> first, char operator, Sample<Long> second) {
        return new Sample<>(
                "(" + first.text() + " " + operator + " " + second.text() + ")",
                () -> calculate(
                        first.reference().get(), operator, second.reference().get()));
    }

    private static Long calculate(Long left, char operator, Long right) {
        if (left == null || right == null) {
            throw new ArithmeticException("An operand is null");
        }
        return switch (operator) {
            case '+' -> Math.addExact(left, right);
            case '-' -> Math.subtractExact(left, right);
            case '*' -> Math.multiplyExact(left, right);
            case '/' -> Math.divideExact(left, right);
            default -> left % right;
        };
    }

    private Sample<Boolean> generateCondition(int depth) {
        if (depth == 0 || random.nextInt(3) == 0) {
            return generateRelation();
        }
        Sample<Boolean> left = generateCondition(depth - 1);
        if (random.nextInt(3) == 0) {
            return new Sample<>(
                    "NOT (" + left.text() + ")",
                    () -> Optional.ofNullable(left.reference().get())
                            .map(value -> !value)
                            .orElse(null));
        }
        Sample<Boolean> right = generateCondition(depth - 1);
        Boolean isOr = random.nextBoolean();
        return new Sample<>("(" + left.text() + (isOr ? " OR " : " AND ") + right.text() + ")", () -> {
            Boolean first = left.reference().get();
            if (isOr.equals(first)) {
                return first;
            }
            Boolean second = right.reference().get();
            return (first != null || isOr.equals(second)) ? second : null;
        });
    }

    private Sample<Boolean> generateRelation() {
        Sample<Long> left = generateValue(1);
        if (random.nextInt(5) == 0) {
            boolean isNull = random.nextBoolean();
            return new Sample<>(
                    left.text() + (isNull ? " IS NULL" : " IS NOT NULL"),
                    () -> (left.reference().get() == null) == isNull);
        }
        Sample<Long> right = generateValueOrConstant(1);
        String operator = choose(COMPARISONS);
        return new Sample<>(left.text() + " " + operator + " " + right.text(), () -> {
            Long first = left.reference().get();
            Long second = right.reference().get();
            if (first == null || second == null) {
                return null;
            }
            return operator.equals("!=")
                    ? !first.equals(second)
                    : operator.indexOf("<=>".charAt(Integer.signum(Long.compare(first, second)) + 1)) >= 0;
        });
    }

    private <T> T choose(List<T> alternatives) {
        return alternatives.get(random.nextInt(alternatives.size()));
    }
}
