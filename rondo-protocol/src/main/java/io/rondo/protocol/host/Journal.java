package io.rondo.protocol.host;

import io.netty.buffer.ByteBuf;
import io.rondo.protocol.bytes.ByteReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;

/**
 * One engine's write-ahead log. A position is a byte offset in that log: positive, increasing, and valid until the
 * process ends. A crash keeps a prefix of the log that includes every synced record. After an I/O error the synced
 * position never advances again.
 */
public interface Journal {
    /** The first byte of the records that the host adds to the log. No record of the engine starts with it. */
    int HOST_RECORD_TYPE = 0;

    /** Serializes a record. */
    @FunctionalInterface
    interface RecordWriter {
        void writeTo(ByteBuf buffer);
    }

    /** Receives a record. The buffer is valid only during the call. */
    @FunctionalInterface
    interface RecordReader {
        void readRecord(long position, ByteBuf record);
    }

    /** Decodes a record, on any thread. {@code records} reads it, and those that it refers to, by position. */
    @FunctionalInterface
    interface RecordDecoder<T> {
        T decode(long position, LongFunction<byte[]> records);
    }

    /**
     * An immutable value that records of several engines may share. It takes no positions.
     *
     * @param value identifies the attachment, by identity
     * @param byteCount its approximate length
     * @param writer may run on any thread, and more than once
     */
    record Attachment(Object value, long byteCount, RecordWriter writer) {}

    /** Passes every retained record to {@code reader} in order. Called only before the first append. */
    void replay(RecordReader reader);

    /** Buffers a record and returns its position. */
    long append(RecordWriter writer);

    /** Whether the node has further engines, without which an attachment saves nothing. */
    boolean isShared();

    /** Appends a record that is durable together with {@code attachment}. {@code writerFactory} gets the ID that the record must hold. */
    long append(Attachment attachment, LongFunction<RecordWriter> writerFactory);

    /** During a replay, the attachment of the record at {@code position}. Engines share the result of {@code decoder}. */
    Object readAttachment(long position, long attachmentId, Function<ByteReader, Object> decoder);

    /** The bytes of this engine's records and their attachments, counted from any origin. */
    long getAppendedBytes();

    /** Whether small records still fit without using up the free space that a restart needs. */
    default boolean hasSpace() {
        return true;
    }

    /** The part of {@link #getAppendedBytes} that is not durable yet. */
    long getUnsyncedBytes();

    /**
     * Declares that the records from {@code position} on refer to no earlier one, but may refer to each other. The log is then cut only at
     * such boundaries. A replay must declare them again.
     */
    void addBoundary(long position);

    /** A lower bound of the position of the next record. Inside a {@link RecordWriter}, it is the position of that record. */
    long getEndPosition();

    /** The bytes that all engines of the node have appended, counted from any origin. */
    long getNodeBytes();

    /** Starts to make every appended record durable. The host polls the engine whenever the synced position rises. */
    void requestSync();

    /** Every record below this position is durable. */
    long getSyncedPosition();

    /**
     * Reads records that are synced and not released, without blocking the event loop. The result holds the records at
     * a non-empty prefix of {@code positions}, and ends with the record that reaches {@code byteLimit}. A later
     * {@link #release} does not affect the read.
     */
    <T> void read(long[] positions, int byteLimit, RecordDecoder<T> decoder, Consumer<List<T>> callback);

    /**
     * Declares that the engine needs no record below {@code position}. The journal deletes such records, oldest first,
     * once the row store has flushed the writes made with their positions, and every earlier append is durable.
     */
    void release(long position);
}
