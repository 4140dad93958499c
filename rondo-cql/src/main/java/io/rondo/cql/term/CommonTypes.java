package io.rondo.cql.term;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.FunctionCall;
import io.rondo.cql.command.Operand;
import io.rondo.cql.function.ScalarFunction;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.syntax.TypeName;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Literals;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.Numbers;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Gives the operands of a comparison, of IN or of {@code coalesce} a type that holds all of them, whatever their order. */
public final class CommonTypes {
    private CommonTypes() {}

    /** Whether another type can hold the values of {@code type} and further ones. */
    public static boolean canWiden(DataType type) {
        return isNumeric(type) || type == NativeType.ASCII || type == NativeType.TIMEUUID;
    }

    /**
     * Compiles {@code others}, and returns {@code first} and them as terms of one type. An operand that names a column is evaluated in
     * its own type, and only then converted.
     *
     * @param names gives the name of the operand at an index of {@code others}
     * @param markerType that of the bind markers in {@code others}, also inside arithmetic
     */
    public static List<Term> compileOperands(
            TermCompiler compiler,
            Term first,
            List<Expression> others,
            IntFunction<String> names,
            DataType markerType) {
        DataType common = first.type();
        List<@Nullable Term> inferred = new ArrayList<>(others.size());
        for (Expression other : others) {
            Term term = other.containsName() && canWiden(first.type())
                    ? compileInferred(compiler, other, names.apply(inferred.size()), markerType)
                    : null;
            inferred.add(term);
            common = term == null ? common : widenType(common, term.type());
        }
        for (Expression other : others) {
            common = widenForLiteral(common, other);
        }
        List<Term> terms = new ArrayList<>(others.size() + 1);
        terms.add(convertTerm(first, "[value]", common));
        for (int index = 0; index < others.size(); index++) {
            Expression other = others.get(index);
            String name = names.apply(index);
            Term term = inferred.get(index);
            if (term == null) {
                term = compiler.compile(other, name, other instanceof Expression.Literal ? common : markerType);
            }
            terms.add(convertTerm(term, name, common));
        }
        return terms;
    }

    /** As {@link #compileOperands}, for {@code subject IN elements}. A literal has the value that it has in an equality with {@code subject}. */
    public static List<Term> compileListOperands(
            TermCompiler compiler, Term subject, List<Expression> elements, String name) {
        DataType type = subject.type();
        List<Expression> typedElements = elements.stream()
                .map(element -> element instanceof Expression.Literal
                                && isNumeric(type)
                                && widenForLiteral(type, element) == type
                        ? new Expression.TypeHint(createTypeName(type), element)
                        : element)
                .toList();
        return compileOperands(compiler, subject, typedElements, _ -> name, type);
    }

    /** Whether the numeric {@code type} holds every value of {@code operand}, so that converting it first changes no result. */
    public static boolean holdsOperand(TermCompiler compiler, NativeType type, Expression operand) {
        return operand.containsName()
                ? widenType(
                                type,
                                Operators.compileNumericValue(compiler, operand, "[value]", type)
                                        .type())
                        == type
                : widenForLiteral(type, operand) == type;
    }

    /** A type that holds the values of both types, or else {@code first}. */
    static DataType widenType(DataType first, DataType second) {
        if (first != second && isNumeric(first) && isNumeric(second)) {
            NativeType promoted = Numbers.promote((NativeType) first, (NativeType) second);
            boolean roundsInt = promoted == NativeType.FLOAT && (first == NativeType.INT || second == NativeType.INT);
            return roundsInt ? NativeType.DOUBLE : promoted;
        }
        return (second == NativeType.TEXT || second == NativeType.UUID) && Conversions.isAssignable(first, second)
                ? second
                : first;
    }

    /**
     * If {@code otherType} is wider than int, makes the constants in the integer arithmetic of {@code term} count as bigint. So
     * {@code seconds * 1000} does not overflow beside a bigint.
     */
    static Term widenArithmetic(Term term, DataType otherType) {
        boolean isWidened = term.isDeferred()
                && term.type() instanceof NativeType type
                && type.isInteger()
                && !isWide(type)
                && isNumeric(otherType)
                && isWide((NativeType) otherType);
        if (!isWidened) {
            return term;
        }
        ScalarFunction cast = ScalarFunction.ofCast(term.type(), NativeType.BIGINT);
        return Term.defer(NativeType.BIGINT, bindings -> {
            Operand operand = term.bind(bindings);
            return Objects.requireNonNullElseGet(tryWidenCall(operand), () -> new FunctionCall(cast, List.of(operand)));
        });
    }

    /** {@code operand} with a result of type bigint, or null unless it is arithmetic with a constant. */
    private static @Nullable Operand tryWidenCall(Operand operand) {
        if (!(operand instanceof FunctionCall(ScalarFunction function, List<Operand> arguments)
                && function.isOperator())) {
            return null;
        }
        List<DataType> types = new ArrayList<>(function.argumentTypes());
        List<Operand> newArguments = new ArrayList<>(arguments);
        boolean hasConstant = false;
        for (int index = 0; index < arguments.size(); index++) {
            Operand widened = tryWidenCall(arguments.get(index));
            if (widened != null) {
                types.set(index, NativeType.BIGINT);
                newArguments.set(index, widened);
            }
            hasConstant |= widened != null || arguments.get(index) instanceof Operand.Constant;
        }
        return hasConstant
                ? new FunctionCall(new ScalarFunction(function.kind(), types, NativeType.BIGINT), newArguments)
                : null;
    }

    /** Whether the values of the numeric {@code type} can have more than four bytes. */
    private static boolean isWide(NativeType type) {
        return type.getFixedLength() == 0 || type.getFixedLength() > Integer.BYTES;
    }

    /** {@code type}, or a wider one if {@code operand} is a numeric literal that is no value of it. */
    static DataType widenForLiteral(DataType type, Expression operand) {
        if (!(isNumeric(type) && operand instanceof Expression.Literal literal)) {
            return type;
        }
        try {
            var _ = Literals.parseAs(literal, "[value]", type);
            return type;
        } catch (CqlException e) {
            return widenType(type, Literals.getDefaultType(literal));
        }
    }

    /** Compiles {@code operand} in its own type. Only the bind markers of its arithmetic take {@code markerType}. */
    static Term compileInferred(TermCompiler compiler, Expression operand, String name, DataType markerType) {
        if (!isNumeric(markerType) || compiler.compilesSelectors()) {
            return compiler.compileInferred(operand, name, markerType);
        }
        // As the hint of a write, a numeric type would also apply to literals, and make an integer division exact.
        return compiler.compileInferred(addTypeHints(operand, createTypeName(markerType)), name, null);
    }

    private static TypeName createTypeName(DataType numericType) {
        return new TypeName(new QualifiedName(null, numericType.toString()), List.of());
    }

    /** Gives {@code type} to the operands of arithmetic that have none of their own. */
    private static Expression addTypeHints(Expression operand, TypeName type) {
        return switch (operand) {
            case Expression.Arithmetic(Expression left, char operator, Expression right) ->
                new Expression.Arithmetic(addTypeHints(left, type), operator, addTypeHints(right, type));
            case Expression.Negation(Expression negated) -> new Expression.Negation(addTypeHints(negated, type));
            case Expression.Tuple(List<Expression> elements)
            when elements.size() == 1 -> addTypeHints(elements.getFirst(), type);
            case Expression.Call call
            when FunctionCalls.takesTypeOfReceiver(call) -> new Expression.TypeHint(type, call);
            default -> TermCompiler.isUntyped(operand) ? new Expression.TypeHint(type, operand) : operand;
        };
    }

    private static Term convertTerm(Term term, String name, DataType type) {
        return isNumeric(term.type()) && isNumeric(type)
                ? Conversions.cast(widenArithmetic(term, type), type)
                : Conversions.assign(term, name, type);
    }

    private static boolean isNumeric(DataType type) {
        return type instanceof NativeType scalar && scalar.isNumeric();
    }
}
