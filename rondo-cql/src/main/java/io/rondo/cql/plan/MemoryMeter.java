package io.rondo.cql.plan;

import io.rondo.cql.CqlException;

/** Bounds the heap that an {@link Execution} holds until its response. */
public interface MemoryMeter {
    /** Runs {@code fetch} once the execution may hold {@code byteCount} bytes of stored rows, or fails it as overloaded. */
    void reserveReadBytes(long byteCount, Runnable fetch);

    /** Whether the execution may keep {@code byteCount} bytes of rows that it has fetched without a reservation. */
    boolean tryReserveReadBytes(long byteCount);

    /** Records that another limit covers {@code byteCount} bytes of stored rows, and their copies. */
    void recordRowReservation(long byteCount);

    /** Counts any other heap, or throws a {@link CqlException} if the node cannot spare it. Thread-safe. */
    void addWorkingBytes(long byteCount);
}
