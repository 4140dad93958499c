package io.rondo.verify.workload;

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
}
