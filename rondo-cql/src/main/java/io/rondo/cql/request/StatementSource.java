package io.rondo.cql.request;

import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaScope;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.ParsedStatement;
import io.rondo.cql.syntax.QualifiedName;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is needed to plan a statement under any schema.
 *
 * @param keyspace that of names without one
 */
record StatementSource(ParsedStatement parsed, @Nullable String keyspace) {
    /** The keyspace and name of each table of a write, batch or transaction. Empty for other statements. */
    Set<List<String>> getCommandTableNames() {
        Stream<QualifiedName> names = switch (parsed.statement()) {
            case DataStatement.Modification write -> Stream.of(write.table());
            case DataStatement.Batch batch -> batch.statements().stream().map(DataStatement.Modification::table);
            case DataStatement.Transaction transaction ->
                Stream.concat(
                        Stream.concat(
                                        transaction.lets().stream().map(DataStatement.Let::select),
                                        transaction.selects().stream())
                                .map(DataStatement.Select::table),
                        transaction.statements().stream().map(DataStatement.Modification::table));
            default -> Stream.of();
        };
        SchemaScope scope = new SchemaScope(Schema.EMPTY, keyspace);
        return names.map(name -> List.of(scope.getKeyspaceName(name), name.name()))
                .collect(Collectors.toSet());
    }
}
