package io.rondo.verify.client;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.servererrors.BootstrappingException;
import com.datastax.oss.driver.api.core.servererrors.OverloadedException;
import com.datastax.oss.driver.api.core.servererrors.ProtocolError;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.servererrors.ServerError;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import io.rondo.client.TransactionAbortedException;
import io.rondo.client.UnknownOutcomeException;
import io.rondo.verify.history.Result;
import io.rondo.verify.workload.Answer;
import java.util.List;
import java.util.Locale;

/** What an error promises. Written apart from the client library's classification, which is under test. */
final class ErrorClassifier {
    private ErrorClassifier() {}

    static Answer classifyDriverError(Throwable error) {
        if (error instanceof AllNodesFailedException failure) {
            // The driver tries the next node only after a refusal, or if it could not write the request.
            return failure.getAllErrors().values().stream()
                    .flatMap(List::stream)
                    .map(ErrorClassifier::classifyDriverError)
                    .filter(answer -> answer.result().isDefiniteError())
                    .findFirst()
                    .orElse(Answer.createWithoutRows(Result.NOT_SENT, ""));
        }
        Result result = switch (error) {
            case UnavailableException _, OverloadedException _, BootstrappingException _ -> Result.REFUSED;
            case QueryValidationException _
            when error.toString().toLowerCase(Locale.ROOT).contains("aborted") -> Result.ABORTED;
            case QueryValidationException _
            when error.toString().contains("violates the unique index names_")
                    || error.toString().contains("coins >= 0") -> Result.NOT_APPLIED;
            case QueryValidationException _, ServerError _, ProtocolError _ -> Result.REJECTED;
            default -> Result.UNKNOWN;
        };
        return Answer.createWithoutRows(result, error.toString());
    }

    /** A refusal says nothing about the driver's earlier copies of the write. */
    static Answer classifyErrorOfLastCopy(RuntimeException error) {
        Answer answer = classifyDriverError(error);
        return answer.result() == Result.REJECTED ? answer : Answer.createWithoutRows(Result.UNKNOWN, error.toString());
    }

    /** The library promises that a write that fails with any exception but one was not applied. */
    static Answer classifyLibraryError(RuntimeException error) {
        if (error instanceof TransactionAbortedException) {
            return Answer.createWithoutRows(Result.ABORTED, error.toString());
        }
        Answer answer = classifyDriverError(error);
        return answer.result() == Result.UNKNOWN && !(error instanceof UnknownOutcomeException)
                ? Answer.createWithoutRows(Result.REFUSED, answer.error())
                : answer;
    }
}
