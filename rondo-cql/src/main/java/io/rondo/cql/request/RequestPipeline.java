package io.rondo.cql.request;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.request.Prepare;
import io.rondo.cql.CqlException;
import io.rondo.cql.auth.AccessControl;
import io.rondo.cql.priority.Costs;
import io.rondo.cql.request.Transition.Await;
import io.rondo.cql.request.Transition.Move;
import io.rondo.cql.request.Transition.Offload;
import io.rondo.cql.request.Transition.Respond;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.protocol.api.Failure;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Moves requests through their {@link Stage}s. No stage calls another: each returns a {@link Transition}, and only this class acts on it.
 * Thread-safe and non-blocking. One thread at a time works on a request.
 */
final class RequestPipeline {

    /** Longer text is parsed at low priority. */
    private static final int MAX_INLINE_TEXT_LENGTH = 8192;

    private final Environment environment;
    private final @Nullable RoleCommands roleCommands;
    private final PlanningStage planning;
    private final ExecutionStage execution;
    private final ValidationStage validation;
    private final LookupStage lookup;

    /** @param roleCommands null if clients need not log in */
    RequestPipeline(Environment environment, SchemaCommands schemaCommands, @Nullable RoleCommands roleCommands) {
        this.environment = environment;
        this.roleCommands = roleCommands;
        PreparedStatements preparedStatements = new PreparedStatements();
        planning = new PlanningStage(environment, preparedStatements);
        execution = new ExecutionStage(environment, schemaCommands, roleCommands);
        validation = new ValidationStage(environment);
        lookup = new LookupStage(environment, preparedStatements);
    }

    Environment getEnvironment() {
        return environment;
    }

    private Transition runStage(Request request, Stage stage) {
        request.setStage(stage);
        return switch (stage) {
            case AUTHENTICATE -> authenticate(request);
            case SCHEDULE -> scheduleBySize(request);
            case PLAN -> planning.planRequest(request);
            case AUTHORIZE -> authorize(request);
            case EXECUTE -> execution.executeRequest(request);
            case VALIDATE -> validation.validateAttempt(request);
            case LOOK_UP_OUTCOME -> lookup.lookUpOutcome(request);
            case RESPOND -> respond(request);
        };
    }

    /** Runs {@code request} from {@code stage} until it waits or ends. */
    void runFrom(Request request, Stage stage) {
        try {
            followTransitions(request, runStage(request, stage));
        } catch (RuntimeException e) {
            failRequest(request, e);
        }
    }

    /** Continues the current stage of {@code request} with {@code continuation}. */
    void resumeStage(Request request, Supplier<Transition> continuation) {
        try {
            followTransitions(request, continuation.get());
        } catch (RuntimeException e) {
            failRequest(request, e);
        }
    }

    private void followTransitions(Request request, Transition first) {
        Transition transition = first;
        while (transition == Move.NEXT || transition == Move.RESTART) {
            transition = runStage(
                    request, transition == Move.NEXT ? request.getStage().getNext() : Stage.SCHEDULE);
        }
        if (transition instanceof Respond respond) {
            request.sendResponse(respond.response(), respond.warnings());
        } else if (transition instanceof Offload offload) {
            request.getCostMeter().executeInJob(offload.kind(), offload.continuation());
        } else if (transition instanceof Await<?> await) {
            request.getDeadline().pause(environment.clock());
            resumeWhenComplete(request, await);
        }
    }

    private <T> void resumeWhenComplete(Request request, Await<T> await) {
        var _ = await.future().whenComplete((value, error) -> {
            if (error == null) {
                resumeStage(request, () -> await.continuation().apply(value));
            } else {
                failRequest(request, error instanceof CompletionException ? requireNonNull(error.getCause()) : error);
            }
        });
    }

    private void failRequest(Request request, Throwable cause) {
        Attempt attempt = request.getAttempt();
        if (cause instanceof CqlException error) {
            attempt.fail(error);
            return;
        }
        environment
                .defectListener()
                .accept(
                        "Unexpected failure in stage %s of a request with opcode %d"
                                .formatted(request.getStage(), request.getMessage().opcode),
                        cause);
        // Drivers resend after a server error, so a write that may have been applied is reported as timed out.
        attempt.setError(
                attempt.isWrite()
                        ? CqlException.ofWriteFailure(Failure.TIMEOUT)
                        : CqlException.serverError(cause.toString()));
        respond(request);
    }

    private Transition respond(Request request) {
        request.sendResponse(Responses.createResponse(request, environment), List.of());
        return Move.END;
    }

    private Transition authenticate(Request request) {
        return roleCommands == null || request.getSession().isLoggedIn() ? Move.NEXT : roleCommands.logIn(request);
    }

    private static Transition scheduleBySize(Request request) {
        Message message = request.getMessage();
        int textLength = message instanceof StatementMessage statement
                ? statement.text.length()
                : message instanceof BatchMessage batch ? batch.getTextLength() : 0;
        JobKind kind;
        if (message instanceof Prepare) {
            kind = JobKind.METADATA;
        } else if (textLength > MAX_INLINE_TEXT_LENGTH) {
            kind = JobKind.LONG_TEXT;
        } else if (Costs.estimateWrite(0, 0, request.getFrame().byteCount()) >= Costs.MIN_EXPENSIVE_NANOS) {
            kind = JobKind.WRITE;
        } else {
            return Move.NEXT;
        }
        return new Offload(kind, () -> Move.NEXT);
    }

    private Transition authorize(Request request) {
        AccessControl accessControl = environment.accessControl();
        if (accessControl == null
                || request.findDenial() == null
                || isDrop(request.getAttempt().getPlanned())) {
            return Move.NEXT;
        }
        // This node may lack a recent GRANT, so it asks the cluster before it refuses.
        return new Await<>(
                accessControl.authorize(
                        request.getSession().getIdentity(accessControl),
                        request.getAttempt().getRequiredGrants()),
                _ -> Move.NEXT);
    }

    /** A DROP revokes the grant that its copies need, so {@link SchemaCommands} denies it only after the resend protection. */
    private static boolean isDrop(PlannedRequest planned) {
        return planned instanceof PlannedStatement statement
                && (statement.getStatement() instanceof SchemaStatement.DropTable
                        || statement.getStatement() instanceof SchemaStatement.DropKeyspace);
    }
}
