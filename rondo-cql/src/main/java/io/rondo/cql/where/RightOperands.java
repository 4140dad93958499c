package io.rondo.cql.where;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.command.Comparison;
import io.rondo.cql.command.Operand;
import io.rondo.cql.row.Limits;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The right side of a relation in a WHERE or IF clause.
 *
 * @param isList whether {@code terms} is the single marker of {@code IN ?}
 */
public record RightOperands(List<Term> terms, boolean isList) {
    public static RightOperands of(Term term) {
        return new RightOperands(List.of(term), false);
    }

    /** Compiles the right side of {@code relation}, whose left side has {@code name} and {@code type}. */
    public static RightOperands compile(TermCompiler compiler, Relation relation, String name, DataType type) {
        Operator operator = relation.operator();
        if (Comparison.isOrdering(operator) && type.contains(NativeType.DURATION::equals)) {
            throw invalid("Durations have no order, so " + operator + " cannot be used on " + name);
        }
        if (operator == Operator.CONTAINS || operator == Operator.CONTAINS_KEY) {
            boolean isKey = operator == Operator.CONTAINS_KEY;
            if (!(isKey ? type instanceof MapType : type instanceof CollectionType)) {
                throw invalid("Cannot use %s on %s of type %s".formatted(operator, name, type));
            }
            DataType elementType =
                    isKey ? type.getSubtypes().getFirst() : type.getSubtypes().getLast();
            return of(compiler.compile(relation.right(), (isKey ? "key(" : "value(") + name + ")", elementType));
        }
        return compile(compiler, relation, name, type, operand -> compiler.compile(operand, name, type));
    }

    static RightOperands compile(
            TermCompiler compiler,
            Relation relation,
            String name,
            DataType type,
            Function<Expression, Term> compileOperand) {
        if (relation.operator() != Operator.IN) {
            return of(compileOperand.apply(relation.right()));
        }
        if (relation.right() instanceof Expression.ListLiteral list) {
            return new RightOperands(
                    list.elements().stream().map(compileOperand).toList(), false);
        }
        return new RightOperands(
                List.of(compiler.compileMarker(
                        (Expression.Marker) relation.right(), "in(" + name + ")", new ListType(type, false), list -> {
                            Limits.checkValueSize(NativeType.BLOB, list);
                            return list;
                        })),
                true);
    }

    /** As {@link #evaluate}, for terms that may be deferred. */
    public List<Operand> bind(Bindings bindings, String subject) {
        List<Operand> operands = new ArrayList<>(terms.size());
        if (isList) {
            for (byte[] value : evaluate(bindings, subject)) {
                operands.add(Operand.of(value));
            }
        } else {
            for (Term term : terms) {
                operands.add(term.bindOrUnset(bindings));
            }
        }
        return operands;
    }

    /** The values, which may be null or unset. {@code subject} names the left side in errors. */
    public List<byte @Nullable []> evaluate(Bindings bindings, String subject) {
        List<byte @Nullable []> values = new ArrayList<>(terms.size());
        for (Term term : terms) {
            if (isList) {
                values.addAll(((ListType) term.type()).normalizeElements(term.evaluateNonNull(bindings, subject)));
            } else {
                values.add(term.evaluateOrUnset(bindings));
            }
        }
        return values;
    }
}
