package io.rondo.workload.load;

import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.Statement;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request and the checks of its answer. It is created just before it is sent, so state that its handlers capture
 * is known to precede the request in real time.
 *
 * @param responseHandler checks the response and returns the same client's next request, or null if there is none
 * @param errorHandler is called instead of {@code responseHandler} if the request fails
 */
public record Operation(
        OperationType type,
        Statement<?> statement,
        Function<Response, @Nullable Operation> responseHandler,
        ErrorHandler errorHandler) {

    /** Receives the failure of a request. */
    public interface ErrorHandler {
        void handleError(boolean mayHaveApplied);
    }

    /** Returns an operation whose response is not checked. */
    public static Operation of(OperationType type, Statement<?> statement) {
        return of(type, statement, _ -> {});
    }

    /** Returns an operation that has no follow-up request. */
    public static Operation of(OperationType type, Statement<?> statement, Consumer<Response> check) {
        return withFollowUp(type, statement, response -> {
            check.accept(response);
            return null;
        });
    }

    public static Operation withFollowUp(
            OperationType type, Statement<?> statement, Function<Response, @Nullable Operation> responseHandler) {
        return new Operation(type, statement, responseHandler, _ -> {});
    }

    /** Returns an unmeasured read that passes each row of each page to {@code visitor} and then runs {@code followUp}. */
    public static Operation readAllPages(
            Statement<?> statement, Consumer<Row> visitor, Supplier<@Nullable Operation> followUp) {
        return withFollowUp(OperationType.BULK_READ, statement, response -> {
            response.rows().forEach(visitor);
            return response.pagingState() == null
                    ? followUp.get()
                    : readAllPages(statement.setPagingState(response.pagingState()), visitor, followUp);
        });
    }

    public Operation withErrorHandler(ErrorHandler handler) {
        return new Operation(type, statement, responseHandler, handler);
    }
}
