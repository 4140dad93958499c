package io.rondo.cql.write;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.Operand;
import io.rondo.cql.command.Operation;
import io.rondo.cql.plan.Execution;
import io.rondo.cql.row.Limits;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.Bindings;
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
import java.util.stream.Stream;

/** A planned {@link Operation}. */
record ColumnUpdate(Operation.Kind kind, ColumnPath target, Function<Bindings, Operand> operand) {
    static ColumnUpdate ofValue(ColumnPath target, Term value) {
        return ofValue(target, bindings -> Operand.of(value.evaluateOrUnset(bindings)));
    }

    static ColumnUpdate ofValue(ColumnPath target, Function<Bindings, Operand> operand) {
        Column column = target.column();
        if (column.isPrimaryKey()) {
            throw invalid("PRIMARY KEY part " + column.name() + " cannot be set or deleted");
        }
        if (target.key() != null && !column.type().isMultiCell()) {
            throw invalid("Column " + column.name() + " is frozen, so it can only be written as a whole");
        }
        return new ColumnUpdate(
                target.key() == null ? Operation.Kind.SET : Operation.Kind.SET_ELEMENT, target, operand);
    }

    /** As in Cassandra, an unset list index deletes nothing, whereas an unset map key is an error. */
    static ColumnUpdate ofDeletion(ColumnPath target) {
        Term index = target.column().type() instanceof ListType ? target.key() : null;
        return ofValue(
                target,
                bindings -> index != null && Term.isUnset(index.evaluateOrUnset(bindings))
                        ? Operand.of(Execution.UNSET)
                        : Operand.NULL);
    }

    /** Compiles an assignment. {@code a = a + x - y} becomes one update for each operator. */
    static List<ColumnUpdate> compile(TermCompiler compiler, Lets lets, DataStatement.Assignment assignment) {
        ColumnPath target = ColumnPath.compile(compiler, assignment.target());
        if (target.key() != null && target.column().type() instanceof SetType) {
            throw invalid("An element of the set " + target.column().name() + " cannot be assigned");
        }
        List<ColumnUpdate> updates = new ArrayList<>();
        if (target.key() == null && readsRow(assignment.value(), lets)) {
            addSteps(compiler, lets, target, assignment.value(), updates);
        } else if (target.type() == NativeType.COUNTER) {
            throw invalid("Counter column " + target.name() + " can only be incremented or decremented");
        } else {
            updates.add(
                    ofValue(target, lets.compileOperand(compiler, assignment.value(), target.name(), target.type())));
        }
        return updates;
    }

    /** Whether repeating this update on a numeric column changes the value again. Counters are exempt. */
    boolean isArithmetic() {
        return kind != Operation.Kind.SET
                && target.column().type() instanceof NativeType type
                && type != NativeType.COUNTER;
    }

    /** Whether the stored value decides if this update ends in an error, which then reveals it. */
    boolean revealsStoredValue() {
        return isArithmetic()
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
        operations.add(new Operation(kind, column.id(), column.type(), target.bindKey(bindings), bound));
    }

    /** Whether {@code value} is arithmetic with a column or a LET reference among its operands. */
    private static boolean readsRow(Expression value, Lets lets) {
        return value instanceof Expression.Arithmetic arithmetic
                && Stream.of(arithmetic.left(), arithmetic.right())
                        .anyMatch(operand -> operand instanceof Expression.Identifier
                                || lets.isReference(operand)
                                || readsRow(operand, lets));
    }

    private static void addSteps(
            TermCompiler compiler, Lets lets, ColumnPath target, Expression value, List<ColumnUpdate> updates) {
        Expression self = new Expression.Identifier(target.name());
        if (value.equals(self)) {
            return;
        }
        if (lets.isReference(value)) {
            updates.add(ofValue(target, lets.compileOperand(compiler, value, target.name(), target.type())));
            return;
        }
        if (!(value instanceof Expression.Arithmetic(Expression left, char operator, Expression right))) {
            throw CqlException.syntax(
                    "Only expressions of the form %1$s = %1$s + <value> can read a column".formatted(target.name()));
        }
        if (operator == '+' && right.equals(self) && target.type() instanceof ListType) {
            updates.add(createStep(compiler, lets, target, Operation.Kind.PREPEND, left));
        } else if (operator == '+' && right.equals(self)) {
            throw invalid("Only a list can be prepended to; %s has type %s".formatted(target.name(), target.type()));
        } else {
            addSteps(compiler, lets, target, left, updates);
            updates.add(createStep(compiler, lets, target, Operation.Kind.ofOperator(operator), right));
        }
    }

    private static ColumnUpdate createStep(
            TermCompiler compiler, Lets lets, ColumnPath target, Operation.Kind kind, Expression operand) {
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
        return new ColumnUpdate(kind, target, lets.compileOperand(compiler, operand, target.name(), operandType));
    }
}
