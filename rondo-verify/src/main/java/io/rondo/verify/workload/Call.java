package io.rondo.verify.workload;

/**
 * A statement and its meaning. The other components are those of {@link Request}.
 *
 * @param table a table that the statement touches in its first partition
 * @param parser translates the result of any attempt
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
        Function<ResultSet, Answer> parser) {

    /** Arithmetic is refused without a request ID. */
    public boolean needsRequestId() {
        return model == Model.BALANCE;
    }
}
