package io.rondo.simulator.core;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all components of one run share. */
public record Environment(Parameters parameters, EventQueue queue, SeededRandom random, Trace trace) {
    /** A null {@code traceOutput} disables the trace. */
    public static Environment create(
            Parameters parameters, SeededRandom random, @Nullable Consumer<String> traceOutput) {
        EventQueue queue = new EventQueue();
        return new Environment(parameters, queue, random, new Trace(queue, parameters.tokens(), traceOutput));
    }

    public long getNowMicros() {
        return queue.getNowMicros();
    }
}
