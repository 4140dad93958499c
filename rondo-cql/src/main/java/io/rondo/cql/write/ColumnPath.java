package io.rondo.cql.write;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.CqlException;
import io.rondo.cql.command.ColumnReference;
import io.rondo.cql.schema.Column;
import io.rondo.cql.schema.Table;
import io.rondo.cql.syntax.Expression;
import io.rondo.cql.term.Bindings;
import io.rondo.cql.term.Term;
import io.rondo.cql.term.TermCompiler;
import io.rondo.cql.type.DataType;
import io.rondo.cql.type.Elements;
import io.rondo.cql.type.NativeType;
import io.rondo.cql.type.UserType;
import io.rondo.cql.type.Values;
import org.jspecify.annotations.Nullable;

/**
 * A column, or one element or field of it, as the target of an assignment or the subject of a condition.
 *
 * @param key selects one of the column's {@link Elements}
 * @param name the name of an anonymous marker that supplies a value for this path
 */
record ColumnPath(Column column, @Nullable Term key, String name, DataType type) {
    static ColumnPath of(Column column) {
        return new ColumnPath(column, null, column.name(), column.type());
    }

    /** Compiles {@code column}, {@code column[key]} or {@code column.field}. */
    static ColumnPath compile(TermCompiler compiler, Expression expression) {
        Table table = compiler.getLayout().table();
        return switch (expression) {
            case Expression.Identifier(String name) -> of(table.getColumn(name));
            case Expression.Element(Expression.Identifier(String name), Expression key) ->
                of(table.getColumn(name)).selectElement(compiler, key);
            case Expression.Field(Expression.Identifier(String name), String field) ->
                of(table.getColumn(name)).selectField(field);
            default -> throw CqlException.syntax("Expected a column, an element of a collection or a field");
        };
    }

    ColumnPath selectElement(TermCompiler compiler, Expression keyExpression) {
        Term keyTerm = compiler.compileElementKey(keyExpression, name, type);
        return new ColumnPath(
                column, keyTerm, "value(" + name + ")", type.getSubtypes().getLast());
    }

    ColumnPath selectField(String fieldName) {
        if (key != null || !(type instanceof UserType user)) {
            throw invalid("Invalid access to field %s of %s, which has type %s".formatted(fieldName, name, type));
        }
        int index = user.getFieldIndex(fieldName);
        return new ColumnPath(
                column,
                Term.ofConstant(NativeType.INT, Values.ofInt(index)),
                name + "." + fieldName,
                user.getFieldType(index));
    }

    boolean isStatic() {
        return column.kind() == Column.Kind.STATIC;
    }

    byte @Nullable [] bindKey(Bindings bindings) {
        return key == null ? null : key.evaluateElementKey(bindings, column.type(), column.name());
    }

    ColumnReference bindReference(Bindings bindings, int rowIndex) {
        return new ColumnReference(rowIndex, column.id(), column.type(), bindKey(bindings));
    }
}
