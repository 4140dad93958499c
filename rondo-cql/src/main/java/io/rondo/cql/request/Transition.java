package io.rondo.cql.request;

import com.datastax.oss.protocol.internal.Message;
import io.rondo.cql.CqlException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** What a stage tells the {@link RequestPipeline} to do next. A stage fails its request by throwing a {@link CqlException}. */
sealed interface Transition {
    /** The transitions without an argument. */
    enum Move implements Transition {
        /** Runs the following stage. */
        NEXT,
        /** Runs the request's new attempt. This is the only move backward. */
        RESTART,
        /** The attempt is running, possibly on another thread, and resumes the request when it ends. */
        SUSPEND,
        /** The response has been sent. */
        END
    }

    /** Continues the stage once {@code future} succeeds. Its failure fails the request. */
    record Await<T>(CompletableFuture<T> future, Function<T, Transition> continuation) implements Transition {}

    /** Continues the stage at low priority, or fails the request as overloaded. */
    record Offload(JobKind kind, Supplier<Transition> continuation) implements Transition {}

    /** Ends the request. */
    record Respond(Message response, List<String> warnings) implements Transition {
        Respond(Message response) {
            this(response, List.of());
        }
    }
}
