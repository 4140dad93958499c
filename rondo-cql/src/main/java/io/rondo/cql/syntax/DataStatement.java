package io.rondo.cql.syntax;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A statement that reads or writes rows. */
public sealed interface DataStatement extends Statement {
    /** {@code selectors} is empty for {@code *}. */
    record Select(
            QualifiedName table,
            boolean isJson,
            boolean isDistinct,
            List<Selector> selectors,
            List<Relation> where,
            List<String> groupBy,
            List<Ordering> orderBy,
            @Nullable Expression perPartitionLimit,
            @Nullable Expression limit,
            boolean allowsFiltering)
            implements DataStatement {}

    /** {@code text} is the expression as typed. */
    record Selector(Expression expression, @Nullable String alias, String text) {}

    record Ordering(String column, boolean isDescending) {}

    /** The USING clause. The parser refuses {@code TIMESTAMP}. */
    record Using(@Nullable Expression ttl, @Nullable Expression requestId) {
        public static final Using NONE = new Using(null, null);
    }

    /** The IF clause of a write. Only {@link Kind#COLUMNS} has relations. */
    record Condition(Condition.Kind kind, List<Relation> relations) {
        public static final Condition NONE = new Condition(Condition.Kind.NONE, List.of());

        public enum Kind {
            NONE,
            EXISTS,
            NOT_EXISTS,
            COLUMNS
        }
    }

    /** {@code target = value}. The parser expands {@code a += x} and {@code a -= x} to {@code a = a + x} and so on. */
    record Assignment(Expression target, Expression value) {}

    sealed interface Modification extends DataStatement {
        QualifiedName table();

        Using using();

        Condition condition();
    }

    record Insert(QualifiedName table, List<String> columns, List<Expression> values, Using using, Condition condition)
            implements Modification {}

    /** With {@code isDefaultUnset}, omitted columns keep their values instead of becoming null. */
    record InsertJson(QualifiedName table, Expression json, boolean isDefaultUnset, Using using, Condition condition)
            implements Modification {}

    record Update(
            QualifiedName table, List<Assignment> assignments, List<Relation> where, Using using, Condition condition)
            implements Modification {}

    /** {@code targets} are the columns, elements and fields to delete. With none, rows are deleted. */
    record Delete(QualifiedName table, List<Expression> targets, List<Relation> where, Using using, Condition condition)
            implements Modification {}

    record Batch(Batch.Kind kind, Using using, List<Modification> statements) implements DataStatement {
        /** In the order of the native protocol's batch types. */
        public enum Kind {
            LOGGED,
            UNLOGGED,
            COUNTER
        }
    }

    /**
     * {@code BEGIN TRANSACTION}. At most one of {@code select} and {@code references} is present.
     *
     * @param select {@code SELECT ... FROM table}
     * @param references {@code SELECT item.owner, ...}
     * @param conditions of the IF block around the writes; empty if there is none
     */
    record Transaction(
            Using using,
            List<Let> lets,
            @Nullable Select select,
            List<Selector> references,
            List<Relation> conditions,
            List<Modification> statements)
            implements DataStatement {}

    record Let(String name, Select select) {}
}
