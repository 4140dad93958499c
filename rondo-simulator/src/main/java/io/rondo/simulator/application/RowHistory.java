package io.rondo.simulator.application;

import io.rondo.simulator.core.Invariant;
import io.rondo.simulator.driver.DriverRequest;
import io.rondo.simulator.driver.SentCopy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The operations on a row that only one thread uses, each after the end of the last. A write whose outcome the application knows is
 * applied during its request, or never. Any other write is applied at most once, at any later time.
 */
final class RowHistory {
    private record Step(RowOperation operation, DriverRequest request) {
        boolean isWrite() {
            return operation.type() != RowOperation.Type.SELECT;
        }

        boolean isReportedLost() {
            return operation.isConditional() && request.isSuccessful() && !RowOperation.decodeApplied(request);
        }
    }

    /** @param pendingWrites those that may still be applied */
    private record State(int value, List<RowOperation> pendingWrites) {}

    private final RowKey key;
    private final List<Step> steps = new ArrayList<>();

    RowHistory(RowKey key) {
        this.key = key;
    }

    RowKey getKey() {
        return key;
    }

    int getStepCount() {
        return steps.size();
    }

    void addStep(RowOperation operation, DriverRequest request) {
        steps.add(new Step(operation, request));
    }

    /** Whether {@code request} has failed, although one of its frames may have been applied. */
    static boolean hasUnknownOutcome(DriverRequest request) {
        return !request.isSuccessful() && !request.getCopies().stream().allMatch(SentCopy::isRefused);
    }

    /**
     * Throws a violation unless the history is valid.
     *
     * @param extraApplications how often a residue allows a write to be applied beyond the rule
     */
    void checkSteps(ToIntFunction<DriverRequest> extraApplications) {

        int validCount = countValidSteps(extraApplications);
        if (validCount == steps.size()) {
            return;
        }
        List<Step> prefix = steps.subList(0, validCount + 1);
        String history = prefix.stream().map(step -> "\n  " + step.request()).collect(Collectors.joining());
        for (Step suspect : prefix.reversed()) {
            ToIntFunction<DriverRequest> withSuspect = request -> request.equals(suspect.request())
                    ? request.getCopies().size() - 1
                    : extraApplications.applyAsInt(request);
            if (countValidSteps(withSuspect) > validCount) {
                throw getViolatedPromise(suspect)
                        .createViolation(
                                "a further copy of step %d, %s of %s, was applied:%s",
                                prefix.indexOf(suspect),
                                suspect.request().getCall(),
                                suspect.request().getSession(),
                                history);
            }
        }
        throw Invariant.STRICT_SERIALIZABILITY.createViolation(
                "no copy of a write explains the last result on %s:%s", key, history);
    }

    /** Whether {@link #checkSteps} passes. */
    boolean isValid(ToIntFunction<DriverRequest> extraApplications) {
        return countValidSteps(extraApplications) == steps.size();
    }

    private static Invariant getViolatedPromise(Step repeatedWrite) {
        if (repeatedWrite.isReportedLost()) {
            return Invariant.CAS_RESULT;
        }
        return repeatedWrite.operation().isIdempotent() ? Invariant.NO_LATE_COPY : Invariant.SINGLE_APPLICATION;
    }

    private int countValidSteps(ToIntFunction<DriverRequest> extraApplications) {
        List<State> states = List.of(new State(RowOperation.ABSENT, List.of()));
        for (int index = 0; index < steps.size(); index++) {
            Step step = steps.get(index);
            int pendingCount = step.isWrite()
                    ? extraApplications.applyAsInt(step.request()) + (hasUnknownOutcome(step.request()) ? 1 : 0)
                    : 0;
            Set<State> reachable = new LinkedHashSet<>();
            for (State state : states) {
                List<RowOperation> pendingWrites = new ArrayList<>(state.pendingWrites());
                pendingWrites.addAll(Collections.nCopies(pendingCount, step.operation()));
                addReachableStates(new State(state.value(), pendingWrites), reachable);
            }
            states = reachable.stream()
                    .flatMap(state -> Stream.ofNullable(applyStep(step, state)))
                    .toList();
            if (states.isEmpty()) {
                return index;
            }
        }
        return steps.size();
    }

    private static void addReachableStates(State state, Set<State> reachable) {
        if (!reachable.add(state)) {
            return;
        }
        for (RowOperation write : state.pendingWrites()) {
            // A write that changes nothing may as well stay pending.
            if (write.applyWrite(state.value()) != state.value()) {
                List<RowOperation> remaining = new ArrayList<>(state.pendingWrites());
                remaining.remove(write);
                addReachableStates(new State(write.applyWrite(state.value()), remaining), reachable);
            }
        }
    }

    /** Null if the result of {@code step} is impossible in {@code state}. */
    private static @Nullable State applyStep(Step step, State state) {
        if (!step.request().isSuccessful()) {
            return state;
        }
        if (!step.isWrite()) {
            return RowOperation.decodeState(step.request()) == state.value() ? state : null;
        }
        return step.isReportedLost() == step.operation().appliesTo(state.value())
                ? null
                : new State(step.operation().applyWrite(state.value()), state.pendingWrites());
    }
}
