package io.rondo.storage.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** System calls of Linux, with their numbers on x86-64 and on AArch64. */
public enum SystemCall {
    CLOSE(3, 57),
    EVENTFD2(290, 19),
    EXIT_GROUP(231, 94),
    FADVISE(221, 223),
    IO_DESTROY(207, 1),
    IO_GETEVENTS(208, 4),
    IO_SETUP(206, 0),
    IO_SUBMIT(209, 2),
    OPENAT(257, 56),
    PRCTL(157, 167);

    public static final boolean IS_AARCH64 = "aarch64".equals(System.getProperty("os.arch"));

    private static final boolean IS_SUPPORTED = "Linux".equals(System.getProperty("os.name"))
            && (IS_AARCH64 || "amd64".equals(System.getProperty("os.arch")));
    private static final int EINTR = 4;
    private static final int ENOSYS = 38;

    private static final MethodHandle SYSCALL = linkFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1),
            Linker.Option.captureCallState("errno"));
    private static final ThreadLocal<MemorySegment> ERRNO =
            ThreadLocal.withInitial(() -> Arena.ofAuto().allocate(Linker.Option.captureStateLayout()));

    private final long x64Number;
    private final long aarch64Number;

    SystemCall(long x64Number, long aarch64Number) {
        this.x64Number = x64Number;
        this.aarch64Number = aarch64Number;
    }

    /** Returns the result, or the negated error number, which is {@code ENOSYS} on other platforms. Repeats an interrupted call. */
    public long call(long first, long second, long third, long fourth, long fifth) {
        if (!IS_SUPPORTED) {
            return -ENOSYS;
        }
        MemorySegment errno = ERRNO.get();
        long number = IS_AARCH64 ? aarch64Number : x64Number;
        try {
            long result;
            do {
                result = (long) SYSCALL.invokeExact(errno, number, first, second, third, fourth, fifth);
            } while (result == -1 && errno.get(JAVA_INT, 0) == EINTR);
            return result == -1 ? -errno.get(JAVA_INT, 0) : result;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot invoke the system call " + this, e);
        }
    }

    public long call(long first, long second) {
        return call(first, second, 0, 0, 0);
    }

    /** Returns {@code result}, or throws if it is a negated error number. */
    public static long checkResult(long result, String operation) throws IOException {
        if (result < 0) {
            throw new IOException(operation + " failed: " + describeError((int) -result));
        }
        return result;
    }

    private static String describeError(int errorNumber) {
        try {
            MemorySegment text = (MemorySegment) linkFunction("strerror", FunctionDescriptor.of(ADDRESS, JAVA_INT))
                    .invokeExact(errorNumber);
            return text.reinterpret(Integer.MAX_VALUE).getString(0);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot describe the error number " + errorNumber, e);
        }
    }

    private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor, options);
    }
}
