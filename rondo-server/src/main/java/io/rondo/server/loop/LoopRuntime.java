package io.rondo.server.loop;

import org.jspecify.annotations.Nullable;

/** What all {@link Loop}s of a process share. Thread-safe. */
public interface LoopRuntime {
    /** That of real {@link EventLoop}s. */
    LoopRuntime SYSTEM = new LoopRuntime() {
        @Override
        public @Nullable Loop findCurrentLoop() {
            return EventLoop.findCurrent();
        }

        @Override
        public long getMonotonicMicros() {
            return EventLoop.getMonotonicMicros();
        }
    };

    /** Null if the caller runs on another kind of thread. */
    @Nullable
    Loop findCurrentLoop();

    /** The time base of every deadline in this process. */
    long getMonotonicMicros();
}
