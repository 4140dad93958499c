package io.rondo.simulator.workload;

import io.rondo.protocol.row.Span;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** All operations of a run. */
public final class History {
    private final List<Operation> operations = new ArrayList<>();
    private long time;
    private final boolean hasChangeFeed;

    public History() {
        this(false);
    }

    /** Each {@link TestCommand} gets {@code hasChangeFeed}. */
    public History(boolean hasChangeFeed) {
        this.hasChangeFeed = hasChangeFeed;
    }

    public List<Operation> getOperations() {
        return Collections.unmodifiableList(operations);
    }

    public Operation getOperation(int id) {
        return operations.get(id - 1);
    }

    public Operation startCommand(List<Statement> statements) {
        return start(new Operation.Request.Submit(new TestCommand(operations.size() + 1, statements, hasChangeFeed)));
    }

    public Operation startRead(List<Span> spans) {
        return start(new Operation.Request.Read(spans));
    }

    public void complete(Operation operation, Operation.Answer answer) {
        operation.complete(answer, ++time);
    }

    private Operation start(Operation.Request request) {
        Operation operation = new Operation(operations.size() + 1, request, ++time);
        operations.add(operation);
        return operation;
    }
}
