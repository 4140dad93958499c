package io.rondo.cql.syntax;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A statement that changes the schema. */
public sealed interface SchemaStatement extends Statement {
    /** Whether the statement has IF EXISTS or IF NOT EXISTS. */
    boolean isConditional();

    /** The name of the table or type, or of the index to drop; for a keyspace, its name in both parts. */
    default QualifiedName getTarget() {
        return switch (this) {
            case CreateKeyspace create -> new QualifiedName(create.keyspace(), create.keyspace());
            case AlterKeyspace alter -> new QualifiedName(alter.keyspace(), alter.keyspace());
            case DropKeyspace drop -> new QualifiedName(drop.keyspace(), drop.keyspace());
            case CreateTable create -> create.table();
            case AlterTable alter -> alter.table();
            case DropTable drop -> drop.table();
            case CreateType create -> create.type();
            case AlterType alter -> alter.type();
            case DropType drop -> drop.type();
            case CreateIndex create -> create.table();
            case DropIndex drop -> drop.index();
        };
    }

    record CreateKeyspace(String keyspace, boolean isConditional, Map<String, Expression> options)
            implements SchemaStatement {}

    record AlterKeyspace(String keyspace, boolean isConditional, Map<String, Expression> options)
            implements SchemaStatement {}

    record DropKeyspace(String keyspace, boolean isConditional) implements SchemaStatement {}

    /** A column of a table, or a field of a user-defined type. */
    record Definition(String name, TypeName type, boolean isStatic, List<CheckRule> rules) {}

    record CreateTable(
            QualifiedName table,
            boolean isConditional,
            List<Definition> columns,
            List<String> partitionKey,
            List<String> clusteringKey,
            List<DataStatement.Ordering> clusteringOrder,
            Map<String, Expression> options)
            implements SchemaStatement {}

    record AlterTable(QualifiedName table, boolean isConditional, Alteration alteration) implements SchemaStatement {}

    record DropTable(QualifiedName table, boolean isConditional) implements SchemaStatement {}

    record CreateType(QualifiedName type, boolean isConditional, List<Definition> fields) implements SchemaStatement {}

    record AlterType(QualifiedName type, boolean isConditional, Alteration alteration) implements SchemaStatement {}

    record DropType(QualifiedName type, boolean isConditional) implements SchemaStatement {}

    /**
     * Creates a secondary index.
     *
     * @param name null if it is to be generated
     * @param isFull whether the statement names the column as {@code FULL(column)}
     * @param className that of the USING clause
     */
    record CreateIndex(
            @Nullable String name,
            boolean isConditional,
            boolean isUnique,
            QualifiedName table,
            String column,
            boolean isFull,
            @Nullable String className)
            implements SchemaStatement {}

    record DropIndex(QualifiedName index, boolean isConditional) implements SchemaStatement {}

    /** The change that ALTER TABLE or ALTER TYPE makes. */
    sealed interface Alteration {
        record Add(List<Definition> definitions, boolean isConditional) implements Alteration {}

        record Drop(List<String> names, boolean isConditional) implements Alteration {}

        /** {@code newNames} is keyed by old name, in statement order. */
        record Rename(Map<String, String> newNames, boolean isConditional) implements Alteration {}

        /** {@code rules} are empty for DROP CHECK. */
        record SetCheck(String column, List<CheckRule> rules, boolean isConditional) implements Alteration {}

        record SetOptions(Map<String, Expression> options) implements Alteration {}
    }
}
