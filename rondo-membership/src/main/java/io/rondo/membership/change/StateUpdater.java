package io.rondo.membership.change;

import io.rondo.membership.runtime.Context;
import io.rondo.membership.state.AdminResult;
import io.rondo.protocol.api.Register;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits changes to the cluster state. Changes that wait are batched into one epoch, and retried on conflict. */
final class StateUpdater {
    private static final int MAX_QUEUE_LENGTH = 4096;
    private static final long TIMEOUT_MICROS = 10_000_000;
    private static final long MAX_BACKOFF_MICROS = 100_000;

    /** Idempotent, because it runs again after a write with an unknown outcome. It edits nothing if it refuses. */
    @FunctionalInterface
    interface Change {
        AdminResult apply(StateEditor editor);
    }

    private record Request(Change change, Consumer<AdminResult> callback, long deadlineMicros) {}

    private final Context context;
    private final Register register;
    private final ArrayDeque<Request> queue = new ArrayDeque<>();
    private boolean isRunning;
    private @Nullable StateEditor lastDraft;

    StateUpdater(Context context, Register register) {
        this.context = context;
        this.register = register;
    }

    void submit(Change change, Consumer<AdminResult> callback) {
        if (context.findState() == null) {
            callback.accept(AdminResult.refuse("this node has not joined a cluster"));
        } else if (queue.size() == MAX_QUEUE_LENGTH) {
            callback.accept(
                    AdminResult.refuse(MAX_QUEUE_LENGTH + " membership changes are already waiting at this node"));
        } else {
            queue.add(new Request(change, callback, context.getNowMicros() + TIMEOUT_MICROS));
            if (!isRunning) {
                startAttempt();
            }
        }
    }

    private void startAttempt() {
        isRunning = true;
        while (!queue.isEmpty() && queue.element().deadlineMicros <= context.getNowMicros()) {
            queue.remove()
                    .callback
                    .accept(
                            AdminResult.refuse(
                                    "the metadata partition is unavailable; the change may still take effect, and is safe to repeat"));
        }
        if (queue.isEmpty()) {
            isRunning = false;
            lastDraft = null;
        } else {
            // A refusal must not rest on a stale cache.
            register.refresh(context.<Register.Value>createCallback(value -> writeBatch(), failure -> retryLater()));
        }
    }

    private void writeBatch() {
        StateEditor editor = new StateEditor(context.getRegisteredState(), context.clock.getClusterMicros());
        List<AdminResult> results =
                queue.stream().map(request -> request.change.apply(editor)).toList();
        if (!editor.isChanged()) {
            finishBatch(results);
            return;
        }
        if (lastDraft != null) {
            editor.reuseGoals(lastDraft);
        }
        lastDraft = editor;
        editor.buildAndEncode(
                context.host,
                bytes -> register.compareAndSet(
                        editor.getBase().getEpoch(),
                        bytes,
                        context.<Boolean>createCallback(
                                isApplied -> {
                                    if (isApplied) {
                                        finishBatch(results);
                                    } else {
                                        retryLater();
                                    }
                                },
                                failure -> retryLater())));
    }

    private void finishBatch(List<AdminResult> results) {
        lastDraft = null;
        results.forEach(result -> queue.remove().callback.accept(result));
        startAttempt();
    }

    private void retryLater() {
        context.scheduler.schedule(context.host.random().nextLong(MAX_BACKOFF_MICROS), this::startAttempt);
    }
}
