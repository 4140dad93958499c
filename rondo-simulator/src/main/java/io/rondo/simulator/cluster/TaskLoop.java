package io.rondo.simulator.cluster;

import io.rondo.simulator.core.SeededRandom;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/** A simulated thread, which runs its queued tasks in a batch and then polls its state machine. */
public final class TaskLoop {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long MAX_WAKE_UP_MICROS = 20;

    private final NodeProcess process;
    private final SeededRandom random;
    private final LongSupplier poller;
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean isIterationScheduled;
    private long busyUntilMicros;
    private long totalBusyMicros;
    private long pollMicros = NEVER;
    private long timerMicros = NEVER;

    /** {@code poller} returns the monotonic time at which it must be called again. */
    public TaskLoop(NodeProcess process, LongSupplier poller) {
        this.process = process;
        this.random = process.getCluster().getEnvironment().random();
        this.poller = poller;
    }

    public void execute(Runnable task) {
        tasks.add(task);
        wakeUp();
    }

    void wakeUp() {
        if (!isIterationScheduled) {
            isIterationScheduled = true;
            long busyMicros = Math.max(0, busyUntilMicros - process.getMonotonicMicros());
            process.schedule(busyMicros + 1 + random.nextLong(MAX_WAKE_UP_MICROS), this::runIteration);
        }
    }

    long getTotalBusyMicros() {
        return totalBusyMicros;
    }

    private void runIteration() {
        // The end of the previous iteration is unknown to a wake-up during it.
        long remainingMicros = busyUntilMicros - process.getMonotonicMicros();
        if (remainingMicros > 0 && process.getMachine().getCpuCostFactor() > 0) {
            process.schedule(remainingMicros, this::runIteration);
            return;
        }
        isIterationScheduled = false;
        busyUntilMicros = process.getMonotonicMicros()
                + tasks.size() * process.getMachine().getTaskMicros();
        CpuMeter cpuMeter = process.getCluster().getCpuMeter();
        cpuMeter.startIteration(process.getMachine().getCpuCostFactor());
        for (int remainingCount = tasks.size(); remainingCount > 0; remainingCount--) {
            tasks.remove().run();
        }
        pollMicros = poller.getAsLong();
        long durationMicros = cpuMeter.finishIteration();
        busyUntilMicros += durationMicros;
        totalBusyMicros += durationMicros;
        startTimer();
    }

    private void startTimer() {
        if (pollMicros < timerMicros) {
            long dueMicros = pollMicros;
            timerMicros = dueMicros;
            process.schedule(Math.max(0, dueMicros - process.getMonotonicMicros()), () -> onTimer(dueMicros));
        }
    }

    private void onTimer(long dueMicros) {
        if (dueMicros == timerMicros) {
            timerMicros = NEVER;
            if (pollMicros <= process.getMonotonicMicros()) {
                wakeUp();
            } else {
                startTimer();
            }
        }
    }
}
