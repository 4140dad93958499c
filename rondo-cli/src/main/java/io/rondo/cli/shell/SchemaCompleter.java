package io.rondo.cli.shell;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.metadata.schema.KeyspaceMetadata;
import com.datastax.oss.driver.api.core.metadata.schema.TableMetadata;
import io.rondo.cql.syntax.Script;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** Completes keyspaces and tables where a statement names one, and elsewhere keywords and the named tables' columns. */
public final class SchemaCompleter implements Completer {
    private static final Set<String> WORDS_BEFORE_KEYSPACE = Set.of("use", "keyspace");
    private static final Set<String> WORDS_BEFORE_TABLE = Set.of("from", "into", "update", "table", "truncate", "copy");

    private final CqlSession session;

    public SchemaCompleter(CqlSession session) {
        this.session = session;
    }

    @Override
    public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
        getWords(line.words(), line.wordIndex()).distinct().map(Candidate::new).forEach(candidates::add);
    }

    private Stream<String> getWords(List<String> words, int wordIndex) {
        String previous = wordIndex == 0 ? "" : words.get(wordIndex - 1).toLowerCase(Locale.ROOT);
        Collection<KeyspaceMetadata> keyspaces =
                session.getMetadata().getKeyspaces().values();
        if (WORDS_BEFORE_KEYSPACE.contains(previous)) {
            return keyspaces.stream().map(keyspace -> keyspace.getName().asCql(true));
        }
        Stream<TableMetadata> tables = keyspaces.stream().flatMap(keyspace -> keyspace.getTables().values().stream());
        if (WORDS_BEFORE_TABLE.contains(previous)) {
            return tables.flatMap(this::getNames);
        }
        // The selectors come before the table's name.
        boolean isBeforeTable =
                words.getFirst().equalsIgnoreCase("select") && words.stream().noneMatch("from"::equalsIgnoreCase);
        Stream<String> columns = tables.filter(table -> isBeforeTable
                        ? isInCurrentKeyspace(table)
                        : getNames(table).anyMatch(words::contains))
                .flatMap(table -> table.getColumns().keySet().stream())
                .map(column -> column.asCql(true));
        return Stream.concat(columns, Script.getKeywords().stream());
    }

    private boolean isInCurrentKeyspace(TableMetadata table) {
        return session.getKeyspace().equals(Optional.of(table.getKeyspace()));
    }

    private Stream<String> getNames(TableMetadata table) {
        String name = table.getName().asCql(true);
        String qualifiedName = table.getKeyspace().asCql(true) + "." + name;
        return isInCurrentKeyspace(table) ? Stream.of(name, qualifiedName) : Stream.of(qualifiedName);
    }
}
