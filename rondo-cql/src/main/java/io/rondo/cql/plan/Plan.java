package io.rondo.cql.plan;

import io.rondo.cql.CqlException;
import io.rondo.cql.type.ColumnSpec;
import java.util.List;

/** A statement that has been checked against one version of the schema. Immutable and thread-safe. */
public interface Plan {
    /** One entry for each bind marker, by index. A named marker gives its name to the entry. */
    List<ColumnSpec> getVariables();

    /** The markers that hold the partition key, in key order. Empty unless every component is a plain marker. */
    List<Integer> getPartitionKeyIndexes();

    /** The columns of every result. Empty if there are no rows or their shape varies, as for conditional writes. */
    List<ColumnSpec> getResultColumns();

    /**
     * Runs the statement without blocking, and calls {@link Execution#complete} or {@link Execution#fail} once, on any
     * thread. It may instead throw a {@link CqlException} before it has used the database.
     */
    void execute(Execution execution);
}
