package io.rondo.storage.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * A context of Linux's asynchronous I/O with at most one write in flight. One thread at a time may use it, and any thread
 * may call {@link #isComplete}. Unlike io_uring, container runtimes allow it by default.
 */
public final class AioContext implements AutoCloseable {
    public static final int NO_EVENT_DESCRIPTOR = -1;

    // struct iocb
    private static final int REQUEST_BYTES = 64;
    private static final int REQUEST_OPCODE = 16;
    private static final int REQUEST_FILE = 20;
    private static final int REQUEST_ADDRESS = 24;
    private static final int REQUEST_LENGTH = 32;
    private static final int REQUEST_FILE_OFFSET = 40;
    private static final int REQUEST_FLAGS = 56;
    private static final int REQUEST_EVENT_DESCRIPTOR = 60;
    private static final short IOCB_CMD_PWRITE = 1;
    private static final int IOCB_FLAG_RESFD = 1;

    // struct aio_ring, which the kernel maps at the address that identifies the context
    private static final int RING_CAPACITY = 4;
    private static final int RING_HEAD = 8;
    private static final int RING_TAIL = 12;
    private static final int RING_MAGIC = 16;
    private static final int RING_INCOMPATIBLE_FEATURES = 24;
    private static final int RING_EVENTS = 32;
    private static final int AIO_RING_MAGIC = 0xA10A10A1;

    // struct io_event
    private static final long EVENT_BYTES = 32;
    private static final int EVENT_RESULT = 16;

    private final MemorySegment request = Arena.ofAuto().allocate(REQUEST_BYTES, Long.BYTES);
    private final MemorySegment requestList = Arena.ofAuto().allocateFrom(ADDRESS, request);
    private final MemorySegment event = Arena.ofAuto().allocate(EVENT_BYTES, Long.BYTES);
    private final Arena ringScope = Arena.ofShared();
    private final MemorySegment ring;

    public AioContext() throws IOException {
        MemorySegment identifier = ringScope.allocate(ADDRESS);
        SystemCall.checkResult(SystemCall.IO_SETUP.call(1, identifier.address()), "io_setup");
        MemorySegment header = identifier.get(ADDRESS, 0).reinterpret(RING_EVENTS);
        ring = header.reinterpret(
                RING_EVENTS + EVENT_BYTES * header.get(JAVA_INT, RING_CAPACITY),
                ringScope,
                context -> SystemCall.IO_DESTROY.call(context.address(), 0));
        if (ring.get(JAVA_INT, RING_MAGIC) != AIO_RING_MAGIC || ring.get(JAVA_INT, RING_INCOMPATIBLE_FEATURES) != 0) {
            close();
            throw new IOException("the completion ring of io_setup has an unknown layout");
        }
        request.set(JAVA_SHORT, REQUEST_OPCODE, IOCB_CMD_PWRITE);
    }

    /**
     * Starts a write, and returns false if the kernel has refused it.
     *
     * @param eventDescriptor an eventfd that signals the completion, or {@link #NO_EVENT_DESCRIPTOR}
     */
    public boolean submitWrite(int fileDescriptor, long fileOffset, MemorySegment source, int eventDescriptor) {
        request.set(JAVA_INT, REQUEST_FILE, fileDescriptor);
        request.set(JAVA_LONG, REQUEST_ADDRESS, source.address());
        request.set(JAVA_LONG, REQUEST_LENGTH, source.byteSize());
        request.set(JAVA_LONG, REQUEST_FILE_OFFSET, fileOffset);
        request.set(JAVA_INT, REQUEST_FLAGS, eventDescriptor == NO_EVENT_DESCRIPTOR ? 0 : IOCB_FLAG_RESFD);
        request.set(JAVA_INT, REQUEST_EVENT_DESCRIPTOR, eventDescriptor);
        return SystemCall.IO_SUBMIT.call(ring.address(), 1, requestList.address(), 0, 0) == 1;
    }

    public boolean isComplete() {
        boolean isComplete = ring.get(JAVA_INT, RING_HEAD) != ring.get(JAVA_INT, RING_TAIL);
        VarHandle.acquireFence();
        return isComplete;
    }

    /** Returns the number of bytes written. It blocks, and makes a system call, only if the write is not complete. */
    public long awaitWrite() throws IOException {
        long result;
        if (isComplete()) {
            int head = ring.get(JAVA_INT, RING_HEAD);
            result = ring.get(JAVA_LONG, RING_EVENTS + head * EVENT_BYTES + EVENT_RESULT);
            ring.set(JAVA_INT, RING_HEAD, (head + 1) % ring.get(JAVA_INT, RING_CAPACITY));
        } else {
            SystemCall.checkResult(
                    SystemCall.IO_GETEVENTS.call(ring.address(), 1, 1, event.address(), 0), "io_getevents");
            result = event.get(JAVA_LONG, EVENT_RESULT);
        }
        return SystemCall.checkResult(result, "an asynchronous write");
    }

    /** Waits for a write in flight. */
    @Override
    public void close() {
        ringScope.close();
    }
}
