package io.rondo.cql.request;

/** The stages of the {@link RequestPipeline}, in their order. */
enum Stage {
    /** Handles the login of a connection that needs one. */
    AUTHENTICATE,
    /** Moves a request with a large frame off the event loop. Each attempt starts here. */
    SCHEDULE,
    /** Finds or compiles the plan under the current schema. A {@code PREPARE} ends here. */
    PLAN,
    /** Checks the grants that the plan needs. */
    AUTHORIZE,
    /** Runs the plan, or the statement on the schema or the roles. */
    EXECUTE,
    /** Starts another attempt if this one cannot stand, as with a stale schema. Errors of earlier stages continue here. */
    VALIDATE,
    /** Searches for the stored outcome of a refused request that has an ID. */
    LOOK_UP_OUTCOME,
    /** Sends the result or the error. */
    RESPOND;

    private static final Stage[] VALUES = values();

    Stage getNext() {
        return VALUES[ordinal() + 1];
    }
}
