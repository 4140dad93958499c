import java.util.List;

/**
 * One line of a history: a statement that the driver executed, and its answer.
 *
 * @param request shared by the repetitions and status queries of a request, and the value that it writes
 * @param expected the value or version that a CAS expects, or the seconds of a TTL
 * @param node the coordinator's address and port, or empty if the driver chose one and got no result
 */
record Attempt(
        long request,
        Kind kind,
        int key,
        long expected,
        boolean isStatusQuery,
        String node,
        long startMicros,
        long endMicros,
        Outcome outcome,
        List<Access> accesses,
        String error) {

    enum Kind { REGISTER_READ, REGISTER_WRITE, REGISTER_CAS, WALLET_READ, WALLET_CAS, SLICE, BATCH_TRADE, TRANSACTION_TRADE, DEBIT, BALANCE_READ, TTL_WRITE, TTL_READ }

    enum Outcome {
        READ, APPLIED, NOT_APPLIED, ABORTED, REFUSED, UNKNOWN, INVALID;

        boolean isFinal() {
            return compareTo(ABORTED) <= 0;
        }
    }

    /**
     * What a request saw of one object. A wallet is the object {@code 2 * player} and has its coins as state. An inventory is the next
     * object, and has a bit for each item. Other tables use only {@code state}.
     *
     * @param mask the bits of {@code state} that were observed
     * @param delta what a {@code WRITE} adds to the state
     */
    record Access(Mode mode, int object, long version, long state, long mask, long delta) {
        static List<Access> ofValue(long value) {
            return List.of(new Access(Mode.READ, 0, 0, value, -1, 0));
        }
    }

    /** {@code READ_LATER} saw an unknown version above the stated one. */
    enum Mode { READ, READ_LATER, WRITE }

    long readValue() {
        return accesses.getFirst().state();
    }

    boolean hasResult() {
        return !isStatusQuery && outcome.isFinal() && outcome != Outcome.ABORTED;
    }

    Attempt withAnswer(Outcome newOutcome, List<Access> newAccesses) {
        return new Attempt(request, kind, key, expected, isStatusQuery, node, startMicros, endMicros, newOutcome, newAccesses, error);
    }

    Attempt withInterval(long newStartMicros, long newEndMicros) {
        return new Attempt(request, kind, key, expected, isStatusQuery, node, newStartMicros, newEndMicros, outcome, accesses, error);
    }
}
