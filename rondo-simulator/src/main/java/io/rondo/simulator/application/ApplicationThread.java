package io.rondo.simulator.application;

import io.rondo.simulator.core.Environment;
import io.rondo.simulator.core.SeededRandom;
import io.rondo.simulator.driver.Call;
import io.rondo.simulator.driver.DriverKind;
import io.rondo.simulator.driver.DriverSession;
import java.util.List;

/** Sends one request at a time through one or two sessions. It repeats few values, as flags and locks do, so that its writes look like copies. */
final class ApplicationThread {
    /** What a thread does with its rows. */
    enum Role {
        FLAG("game.items"),
        LOCK("game.items"),
        /** Plain and conditional writes. */
        MIXED("game.items"),
        COUNTER("game.counters"),
        LIST("game.lists"),
        /** Only one thread has this role. */
        TRUNCATION("game.scratch"),
        /** All threads of this role write one row, concurrently. */
        SHARED_FLAG("game.items"),
        SHARED_COUNTER("game.counters");

        private final String table;

        Role(String table) {
            this.table = table;
        }

        boolean isShared() {
            return this == SHARED_FLAG || this == SHARED_COUNTER;
        }

        RowKey getSharedRow() {
            return new RowKey(table, 0, -1);
        }
    }

    /** Each write with an unknown outcome weakens the check of its row, so a thread moves on to a new one. */
    private static final int MAX_STEPS_PER_ROW = 12;

    private final DriverWorkload workload;
    private final Environment environment;
    private final SeededRandom random;
    private final Role role;
    private final List<DriverSession> sessions;
    private final Call.Form form;
    private final long intervalMicros;
    private final boolean marksIdempotentWrites;
    private final boolean marksAllWrites;
    private final int maxValue;
    private RowHistory row;

    /** The state of {@link #row} if the last request has succeeded. */
    private int assumedState;

    ApplicationThread(
            DriverWorkload workload,
            Environment environment,
            Role role,
            List<DriverSession> sessions,
            long intervalMicros) {
        this.workload = workload;
        this.environment = environment;
        this.random = environment.random().split();
        this.role = role;
        this.sessions = sessions;
        this.intervalMicros = intervalMicros;
        boolean isCounter = role == Role.COUNTER || role == Role.SHARED_COUNTER;
        form = random.choose(List.of(
                Call.Form.PREPARED,
                Call.Form.PREPARED,
                Call.Form.TEXT,
                isCounter ? Call.Form.PREPARED : Call.Form.BATCH));
        marksIdempotentWrites = random.nextChance(0.8);
        marksAllWrites = !isCounter && random.nextChance(0.3);
        maxValue = random.choose(List.of(2, 2, 3, 1_000_000));
        row = chooseRow();
    }

    /** Waits for a multiple of the interval half of the time, so that threads send in the same microsecond. */
    void scheduleRequest(long endMicros) {
        long delayMicros = switch (random.nextInt(4)) {
            case 0 -> 0;
            case 1 -> random.nextLong(4 * intervalMicros);
            default -> intervalMicros - environment.getNowMicros() % intervalMicros;
        };
        environment.queue().schedule(delayMicros, () -> {
            if (environment.getNowMicros() < endMicros) {
                sendRequest(endMicros);
            }
        });
    }

    private RowHistory chooseRow() {
        return role.isShared() ? new RowHistory(role.getSharedRow()) : workload.addRow(role.table);
    }

    private void sendRequest(long endMicros) {
        if (row.getStepCount() >= MAX_STEPS_PER_ROW && role != Role.TRUNCATION) {
            row = chooseRow();
            assumedState = RowOperation.ABSENT;
        }
        RowOperation operation = random.nextChance(0.3) ? RowOperation.READ : chooseWrite();
        DriverSession session = random.choose(sessions);
        boolean isIdempotent = marksAllWrites || (marksIdempotentWrites && operation.isIdempotent());
        workload.execute(
                session, operation.createCall(row.getKey(), chooseForm(session, operation), isIdempotent), request -> {
                    if (operation.type() == RowOperation.Type.TRUNCATE && RowHistory.hasUnknownOutcome(request)) {
                        // Until its fence has spread, nodes may disagree about the rows of the table.
                        workload.finishRow(row);
                        return;
                    }
                    row.addStep(operation, request);
                    if (operation.type() != RowOperation.Type.SELECT) {
                        assumedState = operation.applyWrite(assumedState);
                    } else if (request.isSuccessful()) {
                        assumedState = RowOperation.decodeState(request);
                    }
                    scheduleRequest(endMicros);
                });
    }

    /** gocql prepares every statement on rows. */
    private Call.Form chooseForm(DriverSession session, RowOperation operation) {
        if (operation.type() == RowOperation.Type.TRUNCATE) {
            return Call.Form.TEXT;
        }
        boolean mustPrepare = form == Call.Form.TEXT
                ? session.getOptions().kind() == DriverKind.GOCQL
                : operation.type() == RowOperation.Type.SELECT;
        return mustPrepare ? Call.Form.PREPARED : form;
    }

    private RowOperation chooseWrite() {
        return switch (role) {
            case FLAG, SHARED_FLAG -> choosePlainWrite();
            case LOCK -> chooseConditionalWrite();
            case MIXED -> random.nextBoolean() ? choosePlainWrite() : chooseConditionalWrite();
            case COUNTER, SHARED_COUNTER -> RowOperation.of(RowOperation.Type.INCREMENT);
            case LIST -> RowOperation.of(RowOperation.Type.APPEND);
            case TRUNCATION ->
                random.nextChance(0.3)
                        ? RowOperation.of(RowOperation.Type.TRUNCATE)
                        : new RowOperation(RowOperation.Type.UPDATE, RowOperation.ABSENT, 1);
        };
    }

    private RowOperation choosePlainWrite() {
        return switch (random.nextInt(8)) {
            case 0 -> RowOperation.of(RowOperation.Type.DELETE);
            case 1 -> RowOperation.of(RowOperation.Type.DELETE_RANGE);
            case 2 -> new RowOperation(RowOperation.Type.INSERT, RowOperation.ABSENT, chooseValue());
            default -> new RowOperation(RowOperation.Type.UPDATE, RowOperation.ABSENT, chooseValue());
        };
    }

    private RowOperation chooseConditionalWrite() {
        if (assumedState == RowOperation.ABSENT) {
            return new RowOperation(RowOperation.Type.INSERT_IF, assumedState, chooseValue());
        }
        return random.nextBoolean()
                ? new RowOperation(RowOperation.Type.UPDATE_IF, assumedState, chooseValue())
                : new RowOperation(RowOperation.Type.DELETE_IF, assumedState, RowOperation.ABSENT);
    }

    private int chooseValue() {
        return 1 + random.nextInt(maxValue);
    }
}
