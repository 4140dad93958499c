import module java.base;

/**
 * One line of calls.jsonl: an execution by a driver, and its answer. All values are numbers, and rows omit their nulls.
 *
 * @param request shared by the resends and status queries of a request, and the value of the column {@code writer} in its rows
 * @param requestId empty unless the recorder chose it
 * @param replicaMasks for each partition, a bit for the last byte of each replica's address
 */
record Call(long request, Operation operation, Map<String, Long> arguments, Driver driver, String requestId, List<Integer> replicaMasks, long startMicros, long endMicros, Answer answer) {
    enum Driver {
        JAVA, JAVA_SPECULATIVE, PYTHON, JAVA_OWN_ID, JAVA_PLUGIN, PYTHON_PLUGIN
    }

    /** {@code APPLIED}, {@code NOT_APPLIED} and {@code ABORTED} are statuses. */
    enum Outcome {
        RESULT, CHECK_FAILED, DUPLICATE, APPLIED, NOT_APPLIED, ABORTED, REFUSED, UNKNOWN, INVALID;

        boolean isFinal() {
            return compareTo(ABORTED) <= 0;
        }

        boolean isStatus() {
            return isFinal() && compareTo(APPLIED) >= 0;
        }
    }

    record Answer(Outcome outcome, List<Map<String, Long>> rows, String error) {
        static Answer ofRows(List<Map<String, Long>> rows) {
            return new Answer(Outcome.RESULT, rows, "");
        }

        static Answer ofOutcome(Outcome outcome) {
            return new Answer(outcome, List.of(), "");
        }

        static Answer ofInvalidQuery(String message) {
            String text = message.toLowerCase(Locale.ROOT);
            Outcome outcome = text.contains("aborted") ? Outcome.ABORTED
                    : text.contains("constraint") ? Outcome.CHECK_FAILED
                    : text.contains("unique") ? Outcome.DUPLICATE : Outcome.INVALID;
            return new Answer(outcome, List.of(), message);
        }
    }

    long getArgument(String name) {
        return arguments.get(name);
    }

    Call withAnswer(Answer newAnswer) {
        return new Call(request, operation, arguments, driver, requestId, replicaMasks, startMicros, endMicros, newAnswer);
    }

    Call withInterval(long newStartMicros, long newEndMicros) {
        return new Call(request, operation, arguments, driver, requestId, replicaMasks, newStartMicros, newEndMicros, answer);
    }

    Call withRequest(long newRequest) {
        return new Call(newRequest, operation, arguments, driver, requestId, replicaMasks, startMicros, endMicros, answer);
    }
}
