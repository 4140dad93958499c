package io.rondo.cql.differential;

import static io.rondo.cql.differential.GeneratedStatement.markValue;

import java.util.List;

/** Generates computed values: arithmetic, type hints and calls, of literals and markers. */
final class TermGenerator {
    private static final List<String> INTEGERS = List.of("0", "2", "3");
    private static final List<String> OPERATORS = List.of("+", "-", "*", "/", "%");
    private static final List<String> HINTS = List.of("int", "smallint", "bigint", "varint", "double");

    private final Chooser chooser;

    TermGenerator(Chooser chooser) {
        this.chooser = chooser;
    }

    String generateTerm(TypeSample type) {
        String value = markValue(chooser.pick(type.literals()));
        if (chooser.isChosen(20)) {
            return ("(" + type.name() + ")").repeat(chooser.pickCount(1, 2)) + value;
        }
        return switch (type.name()) {
            case "date" -> generateInstantCall("to_date");
            case "timestamp" -> chooser.isChosen(50) ? generateInstantCall("to_timestamp") : value + " + 1h";
            case "timeuuid" -> generateInstantCall("min_timeuuid");
            // Cassandra converts an integer to a decimal through a double.
            case "decimal" -> value;
            case "blob" -> "int_as_blob(" + markValue(chooser.pick(INTEGERS)) + ")";
            default -> type.kind() == TypeSample.Kind.NUMBER ? generateArithmetic() : value;
        };
    }

    private String generateInstantCall(String function) {
        return function + "(" + (chooser.isChosen(50) ? "(timestamp)" : "") + markValue("1799316000123") + ")";
    }

    /** Cassandra gives inner operations narrower types, so chains neither divide nor overflow. */
    private String generateArithmetic() {
        if (chooser.isChosen(50)) {
            return generateOperand(15) + " " + chooser.pick(OPERATORS) + " " + generateOperand(15);
        }
        StringBuilder chain = new StringBuilder(generateOperand(0));
        for (int count = chooser.pickCount(2, 3); count > 0; count--) {
            chain.append(chooser.pick(List.of(" + ", " - ", " * "))).append(generateOperand(0));
        }
        return chain.toString();
    }

    private String generateOperand(int hintPercent) {
        return (chooser.isChosen(hintPercent) ? "(" + chooser.pick(HINTS) + ")" : "")
                + markValue(chooser.pick(INTEGERS));
    }
}
