package io.rondo.cql.differential;

import io.rondo.cql.differential.TableSample.ColumnSample;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates the values and relations that reads and writes share. A small share of them is invalid on purpose. */
final class ClauseGenerator {
    private static final List<String> COMPARISONS = List.of("=", "<", "<=", ">", ">=");

    private final TableSample table;
    private final Chooser chooser;

    ClauseGenerator(TableSample table, Chooser chooser) {
        this.table = table;
        this.chooser = chooser;
    }

    String generateValue(TypeSample type) {
        return GeneratedStatement.markValue(chooser.pick(type.literals()));
    }

    String generateNullableValue(TypeSample type) {
        if (chooser.isChosen(10)) {
            return new TermGenerator(chooser).generateTerm(type);
        }
        return chooser.isChosen(10) ? GeneratedStatement.markValue("null") : generateValue(type);
    }

    /** Uses two of the literals for a partition key and three for a clustering column, to keep tables dense. */
    String generateKeyValue(ColumnSample column) {
        List<String> literals = column.type().literals();
        int count = Math.min(
                literals.size(), table.partitionKey().contains(column) ? TableSample.PARTITION_VALUE_COUNT : 3);
        return GeneratedStatement.markValue(chooser.pick(literals.subList(0, count)));
    }

    /** Equalities on {@code columns}, of which about {@code inPercent} percent use IN. */
    List<String> generateEqualities(List<ColumnSample> columns, int inPercent) {
        List<String> relations = new ArrayList<>();
        for (ColumnSample column : columns) {
            relations.add(column.name()
                    + (chooser.isChosen(inPercent)
                            ? " IN " + generateList(() -> generateKeyValue(column))
                            : " = " + generateKeyValue(column)));
        }
        return relations;
    }

    /** Equalities on a prefix of the clustering key, and perhaps a restriction on the columns after it. */
    List<String> generateSlice() {
        List<ColumnSample> key = table.clusteringKey();
        int prefixLength = chooser.isChosen(40) ? 0 : chooser.pickCount(0, key.size());
        List<String> relations = generateEqualities(key.subList(0, prefixLength), 15);
        if (prefixLength == key.size() || chooser.isChosen(35)) {
            return relations;
        }
        boolean isTuple = chooser.isChosen(40);
        List<String> operators = isTuple && chooser.isChosen(25)
                ? List.of(chooser.pick(List.of("=", "IN")))
                : chooser.pickDistinct(
                        List.of(chooser.pick(List.of("<", "<=")), chooser.pick(List.of(">", ">="))),
                        chooser.pickCount(1, 2));
        for (String operator : operators) {
            List<ColumnSample> columns = key.subList(
                    prefixLength, isTuple ? chooser.pickCount(prefixLength + 1, key.size()) : prefixLength + 1);
            String format = isTuple ? "(%s)" : "%s";
            Supplier<String> operand = () -> format.formatted(
                    columns.stream().map(column -> generateValue(column.type())).collect(Collectors.joining(", ")));
            relations.add(format.formatted(TableSample.joinNames(columns)) + " " + operator + " "
                    + (operator.equals("IN") ? generateList(operand) : operand.get()));
        }
        return relations;
    }

    /** A relation for a filter or, with {@code isCondition}, for an IF clause. */
    String generateRelation(ColumnSample column, boolean isCondition) {
        TypeSample type = column.type();
        String subject = column.name();
        if (type.isCollection() && chooser.isChosen(isCondition ? 20 : 70)) {
            boolean isKey = type.kind() == TypeSample.Kind.MAP && chooser.isChosen(50);
            return subject
                    + (isKey
                            ? " CONTAINS KEY " + generateValue(type.parts().getFirst())
                            : " CONTAINS " + generateValue(type.parts().getLast()));
        }
        // In a condition, Cassandra compares the value of a map entry as if it had the type of the key.
        boolean allowsPart = type.kind() == TypeSample.Kind.MAP
                ? !isCondition || type.parts().getFirst().equals(type.parts().getLast())
                : isCondition;
        Part part = chooser.isChosen(40) && allowsPart ? generatePart(column) : new Part(subject, type);
        Supplier<String> operand = () -> isCondition ? generateNullableValue(part.type()) : generateValue(part.type());
        if (chooser.isChosen(15)) {
            return part.text() + " IN " + generateList(operand);
        }
        String operator =
                isCondition && chooser.isChosen(35) ? "!=" : chooser.isChosen(30) ? "=" : chooser.pick(COMPARISONS);
        return part.text() + " " + operator + " " + operand.get();
    }

    record Part(String text, TypeSample type) {}

    /** An element or field of {@code column}, or the column itself if it has none. */
    Part generatePart(ColumnSample column) {
        List<TypeSample> parts = column.type().parts();
        int index = chooser.pickCount(0, 1);
        return switch (column.type().kind()) {
            case LIST ->
                new Part(column.name() + "[" + GeneratedStatement.markValue("" + index) + "]", parts.getFirst());
            case MAP -> new Part(column.name() + "[" + generateValue(parts.getFirst()) + "]", parts.getLast());
            case USER -> new Part(column.name() + ".f" + index, parts.get(index));
            default -> new Part(column.name(), column.type());
        };
    }

    /** Joins {@code relations} into a WHERE clause, from which occasionally one is missing. */
    String joinWhere(List<String> relations) {
        List<String> kept = new ArrayList<>(relations);
        if (kept.size() > 1 && chooser.isChosen(3)) {
            kept.remove(chooser.pickCount(0, kept.size() - 1));
        }
        return kept.isEmpty() ? "" : " WHERE " + String.join(" AND ", kept);
    }

    private String generateList(Supplier<String> element) {
        List<String> elements = Stream.generate(element)
                .limit(chooser.isChosen(5) ? 0 : chooser.pickCount(2, 3))
                .toList();
        return chooser.isChosen(30) ? GeneratedStatement.markList(elements) : "(" + String.join(", ", elements) + ")";
    }
}
