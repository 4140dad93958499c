package io.rondo.verify.check;

/** What a history is checked for. P4 is all of these under clock faults. */
public enum Promise {
    LINEARIZABILITY("P1, P2: each row is linearizable, with plain and conditional writes mixed"),
    ONE_WINNER("P2: at most one write succeeds for each expected value"),
    DELETION("P1: inserted rows stay until deleted, and deleted or expired rows never return"),
    EXPIRY("P4: a row lives for its time to live, and no longer"),
    SERIALIZABILITY("transactions over several partitions are strictly serializable"),
    EXACTLY_ONCE("each amount is the sum of the applied requests, however often they were sent"),
    CONSERVATION("every snapshot holds all coins and items, and no negative amount"),
    FINAL_STATUS("P3: a request ID has one final answer, which agrees with the data"),
    DEFINITE_ERRORS("a definite error never hides an applied write"),
    VALID_ANSWERS("rows are whole, and valid requests are not rejected"),
    REFUSAL("P5: a range without a majority refuses requests with Unavailable"),
    AVAILABILITY("P5: a range with a majority serves requests, also while it moves"),
    RECOVERY("after the faults, every node serves all data and every status"),
    OPERATION("no node exits by itself, ring changes finish, and the scrub finds no difference"),
    PROGRESS("the run injected faults and completed enough requests to be evidence");

    private final String description;

    Promise(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
