package io.rondo.cql.migration;

import io.rondo.cql.schema.Migration;
import io.rondo.cql.schema.Table;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads the sources of migrations. The server and the simulator each provide one. Thread-safe and non-blocking. */
public interface SourceReader {
    /**
     * A page of the rows of {@code table} from {@code firstToken} to {@code lastToken} inclusive, in token order.
     *
     * @param query that of {@link SourceTable#formatQuery}
     * @param pagingState that of the previous page, or null
     */
    record PageRequest(
            Table table, String query, long firstToken, long lastToken, int pageSize, byte @Nullable [] pagingState) {}

    /**
     * The answer to a {@link PageRequest}.
     *
     * @param rows the values of the selectors of {@link SourceTable#formatQuery}
     * @param pagingState null after the last page
     */
    record SourcePage(List<byte[] @Nullable []> rows, byte @Nullable [] pagingState) {}

    CompletableFuture<SourcePage> fetchPage(PageRequest request);

    /** Closes the connections to all sources but {@code usedSources}. */
    void retainConnections(Set<Migration.Source> usedSources);
}
