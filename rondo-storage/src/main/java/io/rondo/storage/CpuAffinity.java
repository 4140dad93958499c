package io.rondo.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadFactory;

/** The CPUs on which a thread may run. Only Linux has any effect. A new thread inherits the affinity of its creator. */
public final class CpuAffinity {
    /** The size of the C library's {@code cpu_set_t}, in longs. */
    private static final int MASK_LENGTH = 16;

    private static final FunctionDescriptor DESCRIPTOR = FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, ADDRESS);
    private static final BitSet PROCESS_CPUS = readProcessCpus();

    private CpuAffinity() {}

    /** The CPUs with which the process started, or none if they are unknown. */
    public static List<Integer> getProcessCpus() {
        return PROCESS_CPUS.stream().boxed().toList();
    }

    /** Restricts the calling thread to {@code cpu}. */
    public static void pinThread(int cpu) {
        BitSet cpus = new BitSet();
        cpus.set(cpu);
        setThreadCpus(cpus);
    }

    /** Creates threads that run on every CPU of the process, even if a pinned thread starts them. */
    public static ThreadFactory createUnpinnedFactory(Thread.Builder builder) {
        ThreadFactory factory = builder.factory();
        return task -> factory.newThread(() -> {
            if (!PROCESS_CPUS.isEmpty()) {
                setThreadCpus(PROCESS_CPUS);
            }
            task.run();
        });
    }

    /** The result is ignored, because affinity affects only speed. */
    private static void setThreadCpus(BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_LENGTH));
            new NativeFunction("sched_setaffinity", DESCRIPTOR).call(0, mask.byteSize(), mask);
        }
    }

    private static BitSet readProcessCpus() {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, MASK_LENGTH);
            if (NativeFunction.IS_LINUX) {
                int processId = (int) ProcessHandle.current().pid();
                new NativeFunction("sched_getaffinity", DESCRIPTOR).call(processId, mask.byteSize(), mask);
            }
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        }
    }
}
