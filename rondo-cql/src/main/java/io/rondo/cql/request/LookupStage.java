package io.rondo.cql.request;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.request.Prepare;
import io.rondo.cql.CqlException;
import io.rondo.cql.command.OutcomeLookup;
import io.rondo.cql.driver.DriverTrait;
import io.rondo.cql.request.Transition.Move;
import io.rondo.cql.request.Transition.Offload;
import io.rondo.cql.request.Transition.Respond;

/** {@link Stage#LOOK_UP_OUTCOME}: a request that is invalid now may be the resend of one that was applied, and then gets its first result. */
record LookupStage(Environment environment, PreparedStatements preparedStatements) {
    Transition lookUpOutcome(Request request) {
        Attempt attempt = request.getAttempt();
        CqlException refusal = attempt.findError();
        if (refusal == null || attempt.isLookup() || !precedesOutcome(attempt, refusal)) {
            return Move.NEXT;
        }
        request.replaceAttempt();
        request.getAttempt().markLookup();
        request.getAttempt().setError(refusal);
        Session session = request.getSession();
        if (request.getMessage() instanceof Prepare prepare && session.mayAwaitPreparation(prepare.cqlQuery)) {
            return new Offload(JobKind.METADATA, () -> prepareForLookup(request, prepare.cqlQuery));
        }
        if (refusal instanceof MissingFieldException
                && request.getMessage() instanceof StatementMessage execute
                && session.getDriver().has(DriverTrait.REFRESHES_METADATA_AFTER_UNPREPARED)
                && session.countMissingField()) {
            // A lagging node may have replaced the driver's metadata since this connection prepared the statement.
            return request.getAttempt().setError(new UnpreparedException(requireNonNull(execute.id)));
        }
        return ResendLookup.searchOutcome(request, refusal, preparedStatements, environment.schema());
    }

    /** Whether {@code attempt} was refused before the stored outcome of its request, if there is one, was read. */
    private static boolean precedesOutcome(Attempt attempt, CqlException error) {
        return attempt.isWriteSubmitted()
                ? OutcomeLookup.precedesOutcome(error)
                : error.isValidationError() || error instanceof UnpreparedException;
    }

    /** A driver resends an execution only if its PREPARE succeeds, and only that execution has the request ID. */
    private Transition prepareForLookup(Request request, String text) {
        Session session = request.getSession();
        PreparedStatement statement = text.length() > PreparedStatements.MAX_TEXT_LENGTH
                ? null
                : preparedStatements.addObsolete(
                        text,
                        request.parseStatement(text),
                        environment.getSchema(),
                        candidate -> session.findAwaitedId(candidate) != null);
        byte[] id = statement == null ? null : session.findAwaitedId(statement);
        return statement == null || id == null
                ? Move.NEXT
                : new Respond(statement.getPlanned().toPrepared(id));
    }
}
