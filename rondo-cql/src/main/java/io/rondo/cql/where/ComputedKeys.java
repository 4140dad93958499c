package io.rondo.cql.where;

import static io.rondo.cql.CqlException.invalid;
import static io.rondo.cql.CqlException.unsupported;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.Operand;
import io.rondo.cql.command.RowLocator;
import io.rondo.cql.command.RowLocator.KeyRestriction;
import io.rondo.cql.row.Slice;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.protocol.bytes.ByteView;
import java.util.stream.Stream;

/** Turns restrictions on the clustering key into {@link RowLocator}s, which the command evaluates. */
public final class ComputedKeys {
    private ComputedKeys() {}

    /** Whether {@code clustering} depends on stored values. */
    public static boolean isComputed(ClusteringRestrictions clustering) {
        return streamRestrictions(clustering).anyMatch(ComputedKeys::isDeferred);
    }

    /** Refuses what no locator can express. */
    public static void checkLocatable(ClusteringRestrictions clustering) {
        if (streamRestrictions(clustering).anyMatch(Restriction::isTuple)) {
            throw createTupleError();
        }
        // Two of the values could name one row, whose arithmetic would then apply twice.
        if (streamRestrictions(clustering)
                .map(Restriction::operands)
                .anyMatch(operands -> operands.isList() || operands.terms().size() != 1)) {
            throw unsupported(
                    "IN on a clustering key that depends on a stored value; write one statement for each row");
        }
    }

    /** The locator of restrictions that have passed {@link #checkLocatable}. */
    public static RowLocator bindLocator(ClusteringRestrictions clustering, RowLocator.Kind kind, Bindings bindings) {
        return new RowLocator(
                kind,
                streamRestrictions(clustering)
                        .map(restriction -> bindRestriction(restriction, bindings))
                        .toList());
    }

    /** The replicas of a request must be known before it reads anything. */
    static void checkPartitionKey(Restriction restriction) {
        if (isDeferred(restriction)) {
            throw invalid(
                    "The partition key column " + restriction.getFirstColumn().name()
                            + " cannot depend on a stored value. Read the value first, bind it, and test in the IF of the"
                            + " transaction that it is unchanged");
        }
    }

    static CqlException createTupleError() {
        return unsupported(
                "a multi-column relation together with a stored value or LIMIT 1; restrict each column by itself");
    }

    private static KeyRestriction bindRestriction(Restriction restriction, Bindings bindings) {
        Column column = restriction.getFirstColumn();
        Operand value = restriction.operands().bind(bindings, column.name()).getFirst();
        if (value instanceof Operand.Constant) {
            // Decoding the command encodes this value, and must not fail.
            Slice.append(
                    new byte[0], column, Term.checkPresent(ByteView.toNullableArray(value.constant()), column.name()));
        }
        return new KeyRestriction(column, restriction.isEnumeration() ? Operator.EQUAL : restriction.operator(), value);
    }

    private static boolean isDeferred(Restriction restriction) {
        return restriction.operands().terms().stream().anyMatch(Term::isDeferred);
    }

    private static Stream<Restriction> streamRestrictions(ClusteringRestrictions clustering) {
        return Stream.concat(clustering.enumerations().stream(), clustering.bounds().stream());
    }
}
