package io.rondo.cql.select;

import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.api.ReadResult;
import java.util.List;

/** The part of the table that a query has yet to read. */
interface RowSource {
    boolean isExhausted();

    /** Reads the next rows, and passes them on as results to consume in order. */
    void fetch(Database database, int rowDemand, Callback<List<ReadResult>> callback);

    /**
     * Feeds the last fetch to {@code builder}, and advances past what it has consumed.
     *
     * @return false if the builder became full while rows may remain
     */
    boolean consume(List<ReadResult> results, ResultBuilder builder);
}
