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
 * A context of Linux's asynchronous I/O. One thread at a time may use it, and any thread
 * may call {@link #isComplete}. Unlike io_uring, container runtimes allow it by default.
 */
public final class AioContext implements AutoCloseable {
    public static final int NO_EVENT_DESCRIPTOR = -1;

    // struct iocb
    private static final long REQUEST_BYTES = 64;
    private static final int REQUEST_TAG = 0;
    private static final int REQUEST_IO_FLAGS = 12;
    private static final int REQUEST_OPCODE = 16;
    private static final int REQUEST_FILE = 20;
    private static final int REQUEST_ADDRESS = 24;
    private static final int REQUEST_LENGTH = 32;
    private static final int REQUEST_FILE_OFFSET = 40;
    private static final int REQUEST_FLAGS = 56;
    private static final int REQUEST_EVENT_DESCRIPTOR = 60;
    private static final short IOCB_CMD_PREAD = 0;
    private static final short IOCB_CMD_PWRITE = 1;
    private static final int RWF_NOWAIT = 8;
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
    private static final int EVENT_TAG = 0;
    private static final int EVENT_RESULT = 16;

    /** Receives the number of bytes that a request has transferred, or its negated error number. */
    @FunctionalInterface
    public interface CompletionHandler {
        void onCompletion(int tag, long result);
    }

    private final MemorySegment requests;
    private final MemorySegment requestPointers;
    private final MemorySegment event = Arena.ofAuto().allocate(EVENT_BYTES, Long.BYTES);
    private final Arena ringScope = Arena.ofShared();
    private final MemorySegment ring;
    private int addedCount;

    /** @param capacity the highest number of requests in flight */
    public AioContext(int capacity) throws IOException {
        requests = Arena.ofAuto().allocate(capacity * REQUEST_BYTES, Long.BYTES);
        requestPointers = Arena.ofAuto().allocate(ADDRESS, capacity);
        for (int index = 0; index < capacity; index++) {
            requestPointers.setAtIndex(ADDRESS, index, requests.asSlice(index * REQUEST_BYTES));
        }
        MemorySegment identifier = ringScope.allocate(ADDRESS);
        SystemCall.checkResult(SystemCall.IO_SETUP.call(capacity, identifier.address()), "io_setup");
        MemorySegment header = identifier.get(ADDRESS, 0).reinterpret(RING_EVENTS);
        ring = header.reinterpret(
                RING_EVENTS + EVENT_BYTES * header.get(JAVA_INT, RING_CAPACITY),
                ringScope,
                context -> SystemCall.IO_DESTROY.call(context.address(), 0));
        if (ring.get(JAVA_INT, RING_MAGIC) != AIO_RING_MAGIC || ring.get(JAVA_INT, RING_INCOMPATIBLE_FEATURES) != 0) {
            close();
            throw new IOException("the completion ring of io_setup has an unknown layout");
        }
    }

    /** Starts a write, and returns false if the kernel has refused it. */
    public boolean submitWrite(int fileDescriptor, long fileOffset, MemorySegment source) {
        addRequest(IOCB_CMD_PWRITE, 0, fileDescriptor, fileOffset, source, NO_EVENT_DESCRIPTOR);
        return submitRequests((_, _) -> {});
    }

    /** Adds a read to the next {@link #submitRequests}. It fails if its submission would block, as on a full queue of the disk. */
    public void addRead(int tag, int fileDescriptor, long fileOffset, MemorySegment destination, int eventDescriptor) {
        addRequest(IOCB_CMD_PREAD, tag, fileDescriptor, fileOffset, destination, eventDescriptor);
    }

    private void addRequest(
            short opcode, int tag, int fileDescriptor, long fileOffset, MemorySegment buffer, int eventDescriptor) {
        MemorySegment request = requests.asSlice(addedCount++ * REQUEST_BYTES, REQUEST_BYTES);
        request.set(JAVA_LONG, REQUEST_TAG, tag);
        request.set(JAVA_INT, REQUEST_IO_FLAGS, opcode == IOCB_CMD_PREAD ? RWF_NOWAIT : 0);
        request.set(JAVA_SHORT, REQUEST_OPCODE, opcode);
        request.set(JAVA_INT, REQUEST_FILE, fileDescriptor);
        request.set(JAVA_LONG, REQUEST_ADDRESS, buffer.address());
        request.set(JAVA_LONG, REQUEST_LENGTH, buffer.byteSize());
        request.set(JAVA_LONG, REQUEST_FILE_OFFSET, fileOffset);
        request.set(JAVA_INT, REQUEST_FLAGS, eventDescriptor == NO_EVENT_DESCRIPTOR ? 0 : IOCB_FLAG_RESFD);
        request.set(JAVA_INT, REQUEST_EVENT_DESCRIPTOR, eventDescriptor);
    }

    /** Starts the added requests, and returns whether the kernel has accepted all. It passes the others to {@code onRefused}. */
    public boolean submitRequests(CompletionHandler onRefused) {
        boolean areAllAccepted = true;
        for (long index = 0; index < addedCount; ) {
            long pointers = requestPointers.address() + index * ADDRESS.byteSize();
            long result = SystemCall.IO_SUBMIT.call(ring.address(), addedCount - index, pointers, 0, 0);
            if (result <= 0) {
                areAllAccepted = false;
                onRefused.onCompletion((int) requests.get(JAVA_LONG, index * REQUEST_BYTES + REQUEST_TAG), result);
            }
            index += Math.max(1, result);
        }
        addedCount = 0;
        return areAllAccepted;
    }

    /** Passes the completed requests to {@code handler}, without a system call. */
    public void takeCompletions(CompletionHandler handler) {
        while (isComplete()) {
            takeEvent();
            handler.onCompletion((int) event.get(JAVA_LONG, EVENT_TAG), event.get(JAVA_LONG, EVENT_RESULT));
        }
    }

    private void takeEvent() {
        int head = ring.get(JAVA_INT, RING_HEAD);
        MemorySegment.copy(ring, RING_EVENTS + head * EVENT_BYTES, event, 0, EVENT_BYTES);
        VarHandle.releaseFence();
        ring.set(JAVA_INT, RING_HEAD, (head + 1) % ring.get(JAVA_INT, RING_CAPACITY));
    }

    public boolean isComplete() {
        boolean isComplete = ring.get(JAVA_INT, RING_HEAD) != ring.get(JAVA_INT, RING_TAIL);
        VarHandle.acquireFence();
        return isComplete;
    }

    /** Returns the number of bytes written. It blocks, and makes a system call, only if the write is not complete. */
    public long awaitWrite() throws IOException {
        if (isComplete()) {
            takeEvent();
        } else {
            SystemCall.checkResult(
                    SystemCall.IO_GETEVENTS.call(ring.address(), 1, 1, event.address(), 0), "io_getevents");
        }
        return SystemCall.checkResult(event.get(JAVA_LONG, EVENT_RESULT), "an asynchronous write");
    }

    /** Waits for the requests in flight. */
    @Override
    public void close() {
        ringScope.close();
    }
}
