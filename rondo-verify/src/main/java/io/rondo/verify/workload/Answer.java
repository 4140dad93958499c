package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Result;
import java.util.List;
import java.util.Map;

/** The parts of an {@link Attempt} that come from the response. */
public record Answer(Result result, Map<String, Long> observed, String error) {
    public static Answer createRead(Map<String, Long> observed) {
        return new Answer(Result.READ, observed, "");
    }

    public static Answer createWrite(boolean applied, Map<String, Long> observed) {
        return new Answer(applied ? Result.APPLIED : Result.NOT_APPLIED, observed, "");
    }

    public static Answer createWithoutRows(Result result, String error) {
        return new Answer(result, Map.of(), error);
    }

    /** Whether the rows that a write returned say that it applied. An unconditional write returns none. */
    static boolean isApplied(List<Row> rows) {
        return rows.isEmpty() || rows.getFirst().getBoolean("[applied]");
    }
}
