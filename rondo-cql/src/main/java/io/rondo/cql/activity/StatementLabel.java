package io.rondo.cql.activity;

import java.util.List;
import java.util.stream.Collectors;

/** Identifies a statement apart from its values. */
public sealed interface StatementLabel {

    String getText();

    List<TableName> getTables();

    boolean isSelect();

    default String formatTables() {
        return getTables().stream().map(TableName::toString).collect(Collectors.joining(","));
    }

    /** One statement. */
    record Single(String getText, List<TableName> getTables, boolean isSelect) implements StatementLabel {
        /** For a request without a plan: a login, a {@code PREPARE}, or a statement that is invalid or not planned yet. */
        public static final Single UNPLANNED = new Single("(login, PREPARE or invalid statement)", List.of(), false);

        /** Each request hashes its label, and a string caches its hash. */
        @Override
        public int hashCode() {
            return getText.hashCode();
        }
    }

    /** A BATCH message, by its first distinct statements. */
    record Batch(List<StatementLabel> parts) implements StatementLabel {
        public static final int MAX_PART_COUNT = 16;

        @Override
        public String getText() {
            return parts.stream()
                    .map(StatementLabel::getText)
                    .collect(Collectors.joining("; ", "BEGIN BATCH ", "; APPLY BATCH"));
        }

        @Override
        public List<TableName> getTables() {
            return parts.stream()
                    .flatMap(part -> part.getTables().stream())
                    .distinct()
                    .toList();
        }

        @Override
        public boolean isSelect() {
            return false;
        }
    }
}
