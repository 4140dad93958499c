package io.rondo.cql.request;

import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.ParsedStatement;
import io.rondo.cql.write.OutcomeLocator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What is needed to plan a statement under any schema.
 *
 * @param keyspace that of names without one
 */
record StatementSource(ParsedStatement parsed, @Nullable String keyspace) {
    /** Null unless the statement is a write, batch or transaction. */
    OutcomeLocator.@Nullable Source findCommandSource() {
        return parsed.statement() instanceof DataStatement command && !(command instanceof DataStatement.Select)
                ? new OutcomeLocator.Source(command, keyspace, parsed.markerCount())
                : null;
    }

    /** The keyspace and name of each table of a write, batch or transaction. Empty for other statements. */
    Set<List<String>> getCommandTableNames() {
        SchemaScope scope = new SchemaScope(Schema.EMPTY, keyspace);
        OutcomeLocator.Source source = findCommandSource();
        if (source == null) {
            return Set.of();
        }
        return source.statement()
                .streamParts()
                .map(part -> List.of(
                        scope.getKeyspaceName(part.table()), part.table().name()))
                .collect(Collectors.toSet());
    }
}
