package io.rondo.cql.syntax;

import io.rondo.cql.CqlException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The shell's {@code COPY table (columns) FROM|TO 'file' WITH options}.
 *
 * @param columns empty if the statement names none
 */
public record CopyStatement(
        QualifiedName table, List<String> columns, boolean isImport, String file, Map<String, String> options) {
    public static CopyStatement parse(String text) {
        CqlParser.CopyContext context = StatementParser.createParser(text).copy();
        Map<String, String> options = new LinkedHashMap<>();
        SchemaStatementBuilder.buildOptions(
                        context.properties() == null
                                ? List.of()
                                : context.properties().property())
                .forEach((name, value) -> {
                    if (!(value instanceof Expression.Literal literal)) {
                        throw CqlException.syntax("The COPY option " + name + " must be a constant");
                    }
                    options.put(name, literal.text());
                });
        return new CopyStatement(
                Identifiers.readName(context.name()),
                Identifiers.readIdentifiers(context.identifiers()),
                context.FROM() != null,
                Identifiers.readString(context.STRING().getSymbol()),
                options);
    }
}
