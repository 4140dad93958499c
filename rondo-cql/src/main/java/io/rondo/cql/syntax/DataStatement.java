package io.rondo.cql.syntax;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A statement that reads or writes rows. */
public sealed interface DataStatement extends Statement {
    /** A read or write of one table. */
    sealed interface Part extends DataStatement {
        QualifiedName table();
    }

    /** The reads of this statement, and then its writes. */
    default Stream<Part> streamParts() {
        return switch (this) {
            case Part part -> Stream.of(part);
            case Batch batch -> batch.statements().stream().map(Part.class::cast);
            case Transaction transaction ->
                Stream.concat(
                        Stream.concat(transaction.lets().stream().map(Let::select), transaction.selects().stream()),
                        transaction.statements().stream());
        };
    }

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
            implements Part {}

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

    sealed interface Modification extends Part {

        Using using();

        Condition condition();

        /** Null without a RETURNING clause, and empty for {@code *}. */
        @Nullable
        List<Selector> returning();
    }

    record Insert(
            QualifiedName table,
            List<String> columns,
            List<Expression> values,
            Using using,
            Condition condition,
            @Nullable List<Selector> returning)
            implements Modification {}

    /** With {@code isDefaultUnset}, omitted columns keep their values instead of becoming null. */
    record InsertJson(
            QualifiedName table,
            Expression json,
            boolean isDefaultUnset,
            Using using,
            Condition condition,
            @Nullable List<Selector> returning)
            implements Modification {}

    record Update(
            QualifiedName table,
            List<Assignment> assignments,
            List<Relation> where,
            Using using,
            Condition condition,
            @Nullable List<Selector> returning)
            implements Modification {}

    /** {@code targets} are the columns, elements and fields to delete. With none, rows are deleted. */
    record Delete(
            QualifiedName table,
            List<Expression> targets,
            List<Relation> where,
            Using using,
            Condition condition,
            @Nullable List<Selector> returning)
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
     * {@code BEGIN TRANSACTION}. Without an IF, it has one branch without conditions.
     */
    record Transaction(Using using, List<Let> lets, List<Output> outputs, List<Branch> branches)
            implements DataStatement {
        public List<Select> selects() {
            return outputs.stream().map(Output::select).filter(Objects::nonNull).toList();
        }

        /** The writes of all branches. */
        public List<Modification> statements() {
            return branches.stream()
                    .flatMap(branch -> branch.statements().stream())
                    .toList();
        }
    }

    /** A SELECT of a transaction: either {@code SELECT ... FROM table}, or {@code references} such as {@code item.owner}. */
    record Output(@Nullable Select select, List<Selector> references) {}

    /** The writes after IF, ELSE IF or ELSE. The last has no {@code conditions}. */
    record Branch(List<Relation> conditions, List<Modification> statements) {}

    record Let(String name, Select select) {}
}
