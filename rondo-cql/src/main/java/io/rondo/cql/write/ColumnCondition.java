package io.rondo.cql.write;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.command.Check;
import io.rondo.cql.command.Comparison;
import io.rondo.cql.command.Operand;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.SetType;
import io.rondo.cql.where.RightOperands;
import io.rondo.protocol.bytes.ByteView;
import java.util.ArrayList;
import java.util.List;

/** One relation of the IF clause of an UPDATE or DELETE. */
record ColumnCondition(ColumnPath subject, Operator operator, RightOperands operands) {
    static ColumnCondition compile(TermCompiler compiler, Relation relation) {
        ColumnPath subject = ColumnPath.compile(compiler, relation.left());
        Column column = subject.column();
        if (column.isPrimaryKey()) {
            throw invalid("PRIMARY KEY column '" + column.name() + "' cannot have IF conditions");
        }
        if (subject.key() != null && column.type() instanceof SetType) {
            throw invalid("Invalid element access syntax for set column " + column.name());
        }
        return new ColumnCondition(
                subject,
                relation.operator(),
                RightOperands.compile(compiler, relation, subject.name(), subject.type()));
    }

    Check bind(Bindings bindings, int statementIndex, int rowIndex, int mutationCount) {
        List<Operand> bound = new ArrayList<>(1);
        for (byte[] value : operands.evaluate(bindings, subject.name())) {
            if (Term.isUnset(value) && operator == Operator.IN) {
                continue;
            }
            boolean needsValue = Comparison.isOrdering(operator)
                    || operator == Operator.CONTAINS
                    || operator == Operator.CONTAINS_KEY;
            if (needsValue || value != null) {
                bindings.reportIfAbsent(value, subject.name());
            }
            if (Comparison.isOrdering(operator)
                    && Comparison.isEmptyMultiCellCollection(subject.type(), ByteView.ofNullable(value))) {
                throw invalid("Invalid comparison with an empty collection for operator " + operator);
            }
            bound.add(Operand.of(value));
        }
        return new Check(statementIndex, subject.bindReference(bindings, rowIndex), operator, bound, mutationCount);
    }
}
