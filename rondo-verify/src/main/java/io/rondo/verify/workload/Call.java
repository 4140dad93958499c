package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Model;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * A statement and its meaning. The other components are those of {@link Request}.
 *
 * @param table a table that the statement touches in its first partition
 * @param parser translates the rows of any attempt's result, and throws if they have the wrong shape
 */
public record Call(
        long id,
        Model model,
        String action,
        String table,
        List<Long> partitions,
        Map<String, Long> expected,
        Map<String, Long> written,
        BoundStatement statement,
        Function<List<Row>, Answer> parser) {

    /** The driver's execution profile with speculative executions. */
    public static final String SPECULATIVE_PROFILE = "speculative";

    static Call createRead(
            long id,
            Model model,
            String action,
            String table,
            List<Long> partitions,
            BoundStatement statement,
            Function<List<Row>, Answer> parser) {
        return new Call(id, model, action, table, partitions, Map.of(), Map.of(), statement, parser);
    }

    /** Arithmetic is refused without a request ID. */
    public boolean needsRequestId() {
        return model == Model.BALANCE;
    }

    /** Whether the driver may send several copies of the statement. */
    public boolean isIdempotent() {
        return Boolean.TRUE.equals(statement.isIdempotent());
    }
}
