package io.rondo.cql.write;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.command.Operand;
import io.rondo.cql.command.Operation;
import io.rondo.cql.function.Instants;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.Limits;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.CommonTypes;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.CollectionType;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.MapType;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.SetType;
import io.rondo.protocol.bytes.ByteView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** A planned {@link Operation}. {@code calculates} tells whether its operand does arithmetic on stored values. */
record ColumnUpdate(Operation.Kind kind, ColumnPath target, Function<Bindings, Operand> operand, boolean calculates) {
    static ColumnUpdate ofValue(ColumnPath target, Term value) {
        return ofValue(target, value::bindOrUnset, false);
    }

    /** Compiles the value of an assignment or an INSERT. */
    static ColumnUpdate compileValue(TermCompiler compiler, ColumnPath target, Expression value) {
        int arithmeticCount = compiler.getStoredArithmeticCount();
        Term term = compiler.compile(value, target.name(), target.type());
        return ofValue(target, term::bindOrUnset, compiler.getStoredArithmeticCount() > arithmeticCount);
    }

    private static ColumnUpdate ofValue(ColumnPath target, Function<Bindings, Operand> operand, boolean calculates) {
        Column column = target.column();
        if (column.isPrimaryKey()) {
            throw invalid("PRIMARY KEY part " + column.name() + " cannot be set or deleted");
        }
        if (target.key() != null && !column.type().isMultiCell()) {
            throw invalid("Column " + column.name() + " is frozen, so it can only be written as a whole");
        }
        return new ColumnUpdate(
                target.key() == null ? Operation.Kind.SET : Operation.Kind.SET_ELEMENT, target, operand, calculates);
    }

    /** As in Cassandra, an unset list index deletes nothing, whereas an unset map key is an error. */
    static ColumnUpdate ofDeletion(ColumnPath target) {
        Term index = target.column().type() instanceof ListType ? target.key() : null;
        return ofValue(
                target,
                bindings -> index != null && !index.isDeferred() && Term.isUnset(index.evaluateOrUnset(bindings))
                        ? Operand.of(Execution.UNSET)
                        : Operand.NULL,
                false);
    }

    /**
     * Compiles an assignment. {@code a = a + x - y} becomes one update for each operator.
     *
     * @param isRepeated whether the statement has another assignment of the target. Only such updates accumulate, so a wider operand is
     *     then converted to the type of the target.
     */
    static List<ColumnUpdate> compile(TermCompiler compiler, DataStatement.Assignment assignment, boolean isRepeated) {
        ColumnPath target = ColumnPath.compile(compiler, assignment.target());
        if (target.key() != null && target.column().type() instanceof SetType) {
            throw invalid("An element of the set " + target.column().name() + " cannot be assigned");
        }
        List<ColumnUpdate> updates = new ArrayList<>();
        if (target.key() == null
                && assignment.value() instanceof Expression.Arithmetic
                && isChain(compiler, target, assignment.value(), isRepeated)) {
            addSteps(compiler, target, assignment.value(), updates);
        } else if (target.type() == NativeType.COUNTER) {
            throw invalid("Counter column " + target.name() + " can only be incremented or decremented");
        } else {
            updates.add(compileValue(compiler, target, assignment.value()));
        }
        return updates;
    }

    /** Whether repeating this update on a numeric column changes the value again. Counters are exempt. */
    boolean isArithmetic() {
        return calculates
                || (kind != Operation.Kind.SET
                        && target.column().type() instanceof NativeType type
                        && type != NativeType.COUNTER);
    }

    /** Whether the stored value decides if this update ends in an error, which then reveals it. */
    boolean revealsStoredValue() {
        return (isArithmetic() && !calculates)
                || (kind == Operation.Kind.SET_ELEMENT && target.column().type() instanceof ListType);
    }

    /** Appends the operation, unless its value is unset. A skipped debit would leave the rest of its request free of charge. */
    void bind(Bindings bindings, List<Operation> operations) {
        Column column = target.column();
        Operand bound = operand.apply(bindings);
        byte[] constant = ByteView.toNullableArray(bound.constant());
        if (Term.isUnset(constant)) {
            if (isArithmetic()) {
                bindings.reportError(invalid(
                        "Invalid unset value in arithmetic on column " + target.name() + "; nothing was applied"));
                operations.add(new Operation(kind, column.id(), column.type(), null, Operand.NULL));
            }
            return;
        }
        if (constant != null) {
            Limits.checkValueSize(target.type(), constant);
        }
        Term key = target.key();
        operations.add(
                key != null && key.isDeferred()
                        ? new Operation(kind, column.id(), column.type(), null, bound, key.bind(bindings))
                        : new Operation(kind, column.id(), column.type(), target.bindKey(bindings), bound));
    }

    /**
     * Whether {@code value} applies operators in turn to the target, or to a value of its type from a LET. Such a chain becomes
     * operations, which keep the other elements of a collection as they are, and which release 0.6.0 can execute.
     */
    private static boolean isChain(TermCompiler compiler, ColumnPath target, Expression value, boolean isRepeated) {
        DataType type = target.type();
        if (!(value instanceof Expression.Arithmetic(Expression left, char operator, Expression right))) {
            return isTarget(target, value)
                    || (Lets.findPlainReference(compiler, value) != null
                            && compiler.compileInferred(value, target.name(), null)
                                    .type()
                                    .freeze()
                                    .equals(type.freeze()));
        }
        if (type instanceof NativeType scalar && (scalar.isString() || Instants.isInstant(scalar))) {
            return false;
        }
        if (type instanceof NativeType scalar && scalar.isNumeric() && scalar != NativeType.COUNTER) {
            return isChain(compiler, target, left, isRepeated)
                    && (isRepeated || CommonTypes.holdsOperand(compiler, scalar, right));
        }
        return (type instanceof CollectionType && operator == '+' && isTarget(target, right))
                || isChain(compiler, target, left, isRepeated);
    }

    private static boolean isTarget(ColumnPath target, Expression value) {
        return value instanceof Expression.Identifier(String name) && name.equals(target.name());
    }

    private static void addSteps(
            TermCompiler compiler, ColumnPath target, Expression value, List<ColumnUpdate> updates) {
        if (!(value instanceof Expression.Arithmetic(Expression left, char operator, Expression right))) {
            if (!isTarget(target, value)) {
                updates.add(compileValue(compiler, target, value));
            }
        } else if (operator != '+' || !isTarget(target, right) || !(target.type() instanceof CollectionType)) {
            addSteps(compiler, target, left, updates);
            updates.add(createStep(compiler, target, Operation.Kind.ofOperator(operator), right));
        } else if (target.type() instanceof ListType) {
            updates.add(createStep(compiler, target, Operation.Kind.PREPEND, left));
        } else {
            throw invalid("Only a list can be prepended to; %s has type %s".formatted(target.name(), target.type()));
        }
    }

    private static ColumnUpdate createStep(
            TermCompiler compiler, ColumnPath target, Operation.Kind kind, Expression operand) {
        DataType type = target.type();
        boolean isAdditive =
                kind == Operation.Kind.ADD || kind == Operation.Kind.SUBTRACT || kind == Operation.Kind.PREPEND;
        boolean isValid = type instanceof NativeType scalar
                ? scalar.isNumeric() && (isAdditive || scalar != NativeType.COUNTER)
                : type instanceof CollectionType && type.isMultiCell() && isAdditive;
        if (!isValid || target.column().isPrimaryKey()) {
            throw invalid("Invalid operation on column %s of type %s".formatted(target.name(), type));
        }
        DataType operandType =
                type instanceof MapType map && kind == Operation.Kind.SUBTRACT ? new SetType(map.key(), false) : type;
        return new ColumnUpdate(
                kind, target, compiler.compile(operand, target.name(), operandType)::bindOrUnset, false);
    }
}
