package io.rondo.storage.journal;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.buffer.ByteBuf;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.host.Journal.Attachment;
import io.rondo.storage.CorruptStorageException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Stores each attachment once in every segment with a record that has it, so that no segment depends on another. Thread-safe. */
final class Attachments {
    private record Location(Manifest.Entry segment, long attachmentId) {}

    /** IDs need only differ within a segment, and a process never appends to the segment of an earlier one. */
    private final AtomicLong lastId = new AtomicLong();

    private final Cache<Object, Long> idsByValue =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();
    private final Cache<Location, Object> decodedValues =
            Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

    long getId(Attachment attachment) {
        return idsByValue.get(attachment.value(), _ -> lastId.incrementAndGet());
    }

    /** The distinct elements of {@code attachments} that {@code segment} lacks. */
    Collection<Attachment> selectMissing(List<Attachment> attachments, Segment segment) {
        Map<Long, Attachment> missing = new LinkedHashMap<>();
        attachments.forEach(attachment -> missing.put(getId(attachment), attachment));
        missing.keySet().removeIf(id -> segment.findAttachment(id) != null);
        return missing.values();
    }

    void writeChunk(Attachment attachment, ByteBuf frame) {
        int lengthIndex = frame.writerIndex() + Integer.BYTES;
        frame.writeInt(Frames.ATTACHMENT_CHUNK).writeInt(0).writeLong(getId(attachment));
        frame.setInt(lengthIndex, Frames.writeRecord(frame, attachment.writer()));
    }

    /** Loops replay in parallel. They take turns here, so that the heap holds one encoded value at a time. */
    synchronized Object readValue(Segment segment, long id, Function<ByteReader, Object> decoder) throws IOException {
        Segment.Extent extent = segment.findAttachment(id);
        if (extent == null) {
            throw new CorruptStorageException("journal file " + segment.getFileName() + " lacks attachment " + id);
        }
        ByteBuffer payload = Frames.readRecord(
                new SegmentReader(segment, extent.endOffset(), 0), extent.startOffset(), extent.endOffset());
        return decodedValues.get(
                new Location(segment.getEntry(), id),
                _ -> decoder.apply(new ByteReader(payload.array(), payload.arrayOffset())));
    }
}
