package io.rondo.cql.activity;

import io.rondo.cql.CqlException;
import io.rondo.protocol.api.Callback;
import io.rondo.protocol.api.Failure;
import io.rondo.protocol.host.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Collects the steps of one traced request. Thread-safe. */
public final class TraceRecorder {
    private static final int MAX_STEP_COUNT = 64;

    final UUID id;
    private final TraceStore store;
    private final Clock clock;
    private final long arrivalMicros;
    private final List<RequestTrace.Step> steps = new ArrayList<>();
    private long omittedCount;

    TraceRecorder(UUID id, TraceStore store, Clock clock, long arrivalMicros) {
        this.id = id;
        this.store = store;
        this.clock = clock;
        this.arrivalMicros = arrivalMicros;
    }

    public synchronized void addStep(String activity) {
        if (steps.size() < MAX_STEP_COUNT) {
            steps.add(createStep(activity));
        } else {
            omittedCount++;
        }
    }

    /** Records the start of {@code operation}, and returns a callback that records its end before it calls {@code callback}. */
    public <T> Callback<T> traceCall(String operation, Callback<T> callback) {
        addStep("Starting " + operation);
        return new Callback<>() {
            @Override
            public void onSuccess(T result) {
                addStep("Finished " + operation);
                callback.onSuccess(result);
            }

            @Override
            public void onFailure(Failure failure) {
                addStep("Failed " + operation + ": " + failure);
                callback.onFailure(failure);
            }
        };
    }

    synchronized void finishTrace(RequestActivity request, @Nullable CqlException error) {
        if (omittedCount > 0) {
            steps.add(createStep("Omitted " + omittedCount + " further steps"));
        }
        steps.add(createStep("Sending the response: " + RequestActivity.describeOutcome(error)));
        store.addTrace(new RequestTrace(
                id,
                store.getLocalHost(),
                request.client.getHost(),
                request.client.role,
                request.getLabel().getText(),
                clock.getCalendarMicros() - steps.getLast().elapsedMicros(),
                List.copyOf(steps)));
    }

    private RequestTrace.Step createStep(String activity) {
        return new RequestTrace.Step(
                activity,
                Math.clamp(clock.getMonotonicMicros() - arrivalMicros, 0, Integer.MAX_VALUE),
                Thread.currentThread().getName());
    }
}
