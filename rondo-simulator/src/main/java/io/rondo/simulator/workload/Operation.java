package io.rondo.simulator.workload;

import io.rondo.protocol.api.Failure;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.row.Span;
import io.rondo.simulator.core.Invariant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A client's request and its answer. Times are indexes into the sequence of all requests and answers of a run. */
public final class Operation {
    public static final long UNANSWERED = Long.MAX_VALUE;

    /** What a client asks for. */
    public sealed interface Request {
        record Submit(TestCommand command) implements Request {}

        /** A read of one token whose first span covers the version row, or a forward scan of whole tokens. */
        record Read(List<Span> spans) implements Request {}
    }

    /** What a client receives. */
    public sealed interface Answer {
        record Executed(byte[] result) implements Answer {}

        record RowsRead(ReadResult result) implements Answer {}

        record Failed(Failure failure) implements Answer {}
    }

    private final int id;
    private final Request request;
    private final long startTime;
    private long endTime = UNANSWERED;
    private @Nullable Answer answer;

    Operation(int id, Request request, long startTime) {
        this.id = id;
        this.request = request;
        this.startTime = startTime;
    }

    public int getId() {
        return id;
    }

    public Request getRequest() {
        return request;
    }

    public @Nullable Answer getAnswer() {
        return answer;
    }

    public long getFirstToken() {
        return switch (request) {
            case Request.Submit(TestCommand command) ->
                command.statements().getFirst().token();
            case Request.Read(List<Span> spans) -> spans.getFirst().getFirstToken();
        };
    }

    public long getStartTime() {
        return startTime;
    }

    public long getEndTime() {
        return endTime;
    }

    public boolean isAnswered() {
        return answer != null;
    }

    public boolean isSuccessful() {
        return answer != null && !(answer instanceof Answer.Failed);
    }

    void complete(Answer newAnswer, long time) {
        Invariant.SINGLE_CALLBACK.require(answer == null, "%s received %s after %s", this, newAnswer, answer);
        answer = newAnswer;
        endTime = time;
    }

    @Override
    public String toString() {
        return "op" + id;
    }
}
