package io.rondo.cql.write;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.command.Check;
import io.rondo.cql.command.Operand;
import io.rondo.cql.schema.Column;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.syntax.Relation;
import io.rondo.cql.syntax.Relation.Operator;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.SetType;
import io.rondo.cql.where.RightOperands;
import java.util.List;

/** One relation of an IF clause in Cassandra's form, which compares a column, element or field with values of the request. */
record ColumnCondition(ColumnPath subject, Operator operator, RightOperands operands) {
    static boolean matches(Relation relation) {
        Expression column = switch (relation.left()) {
            case Expression.Element element when !element.key().containsName() -> element.target();
            case Expression.Field field -> field.target();
            default -> relation.left();
        };
        return column instanceof Expression.Identifier && !relation.right().containsName();
    }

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
        List<Operand> bound = operands.bind(bindings, subject.name());
        ConditionCompiler.checkOperands(bound, operator, subject.name(), subject.type(), bindings);
        return new Check(statementIndex, subject.bindReference(bindings, rowIndex), operator, bound, mutationCount);
    }
}
