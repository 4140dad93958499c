package io.rondo.server.loop;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.rondo.storage.linux.SystemCall;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;

/** Tells Linux that a thread is sensitive to latency. That needs no privilege, and leaves the thread's share of a CPU unchanged. */
final class ThreadScheduling {
    /** Since Linux 6.12, a waking thread preempts one with a longer slice, such as a compaction. The default is 0.7 to 3 ms. */
    private static final long TIME_SLICE_NANOS = 300_000;

    /** By default, Linux ends every timed wait up to 50 µs late. */
    private static final long TIMER_SLACK_NANOS = 1000;

    private static final int PR_SET_TIMERSLACK = 29;
    private static final int CURRENT_THREAD = 0;

    // struct sched_attr
    private static final int ATTRIBUTES_BYTES = 48;
    private static final int ATTRIBUTES_POLICY = 4;
    private static final int ATTRIBUTES_FLAGS = 8;
    private static final int ATTRIBUTES_RUNTIME = 24;
    private static final int SCHED_OTHER = 0;
    private static final long SCHED_FLAG_RESET_ON_FORK = 1;

    private ThreadScheduling() {}

    /** Has no effect where the kernel lacks or refuses the settings. Threads that the caller starts keep the default slice. */
    static void requestLowLatency() {
        SystemCall.PRCTL.call(PR_SET_TIMERSLACK, TIMER_SLACK_NANOS);
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if (SystemCall.SCHED_GETATTR.call(CURRENT_THREAD, attributes.address(), ATTRIBUTES_BYTES, 0, 0) == 0
                    && attributes.get(JAVA_INT, ATTRIBUTES_POLICY) == SCHED_OTHER) {
                attributes.set(JAVA_LONG, ATTRIBUTES_FLAGS, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(JAVA_LONG, ATTRIBUTES_RUNTIME, TIME_SLICE_NANOS);
                SystemCall.SCHED_SETATTR.call(CURRENT_THREAD, attributes.address());
            }
        }
    }
}
