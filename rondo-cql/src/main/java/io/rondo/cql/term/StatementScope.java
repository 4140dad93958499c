package io.rondo.cql.term;

import static io.rondo.cql.CqlException.invalid;

import io.rondo.cql.row.TableLayout;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.syntax.QualifiedName;
import io.rondo.cql.type.ColumnSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the parts of one statement share while it is planned: the schema, and the bind markers found so far. */
public final class StatementScope {
    private final SchemaScope schema;
    private final @Nullable ColumnSpec[] variables;

    public StatementScope(SchemaScope schema, int markerCount) {
        this.schema = schema;
        variables = new @Nullable ColumnSpec[markerCount];
    }

    public TermCompiler createCompiler(QualifiedName table) {
        return new TermCompiler(this, TableLayout.of(schema.getTable(table)), null);
    }

    /** The bind markers, once every part of the statement has been compiled. */
    public List<ColumnSpec> getVariables() {
        List<ColumnSpec> list = new ArrayList<>(variables.length);
        for (ColumnSpec variable : variables) {
            if (variable == null) {
                throw invalid("Bind marker " + (list.size() + 1) + " is in a position that takes no value");
            }
            list.add(variable);
        }
        return list;
    }

    /** The names of the markers that have been compiled so far, by their index. */
    public Map<Integer, String> getMarkerNames() {
        Map<Integer, String> names = new HashMap<>();
        for (int index = 0; index < variables.length; index++) {
            ColumnSpec variable = variables[index];
            if (variable != null) {
                names.put(index, variable.name());
            }
        }
        return names;
    }

    public int getMarkerCount() {
        return variables.length;
    }

    public SchemaScope getSchema() {
        return schema;
    }

    void defineVariable(int index, ColumnSpec variable) {
        schema.addDerivedBytes((long) Character.BYTES * variable.name().length());
        variables[index] = variable;
    }
}
