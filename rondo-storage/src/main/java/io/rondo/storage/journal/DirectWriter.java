package io.rondo.storage.journal;

import io.rondo.storage.linux.AioContext;
import io.rondo.storage.linux.DirectIo;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Appends frames by asynchronous writes that bypass the page cache, and are durable when they complete. It keeps an image of
 * the current segment. A write takes whole blocks from there, so it repeats the end of the previous frame, as the page cache
 * would. Reads of that segment use the image too, and so never race with a write in the kernel.
 */
public final class DirectWriter implements AutoCloseable {
    private static final int BLOCK_BYTES = 4096;

    private final AioContext context;
    private final Arena arena = Arena.ofShared();
    private final MemorySegment image;
    private volatile @Nullable JournalFile imageFile;
    private volatile long imageLength;

    // Confined to the thread that commits.
    private long bytesInFlight;

    /** Throws, with the reason, if the kernel or the file system of {@code directory} has no such writes. */
    public DirectWriter(Path directory, int segmentBytes) throws IOException {
        if (!DirectIo.isSupported(directory)) {
            throw new IOException(
                    "the file system is " + Files.getFileStore(directory).type() + ", not ext4 or xfs");
        }
        context = new AioContext(1);
        image = arena.allocate(segmentBytes & -BLOCK_BYTES, BLOCK_BYTES);
    }

    boolean hasWriteInFlight() {
        return bytesInFlight > 0;
    }

    /**
     * Starts to write {@code frame}, or declines it and all later frames of the segment. It declines a frame that extends
     * the file, because the kernel would block.
     */
    void startAppend(JournalFile file, int descriptor, long offset, ByteBuffer frame) {
        if (offset == 0) {
            imageLength = 0;
            imageFile = file;
            VarHandle.storeStoreFence();
        }
        long endOffset = offset + frame.remaining();
        if (offset != imageLength || endOffset > image.byteSize()) {
            return;
        }
        long blocksStart = offset & -BLOCK_BYTES;
        long blocksEnd = (endOffset + BLOCK_BYTES - 1) & -BLOCK_BYTES;
        MemorySegment.copy(MemorySegment.ofBuffer(frame), 0, image, offset, frame.remaining());
        image.asSlice(endOffset, blocksEnd - endOffset).fill((byte) 0);
        MemorySegment blocks = image.asSlice(blocksStart, blocksEnd - blocksStart);
        if (context.submitWrite(descriptor, blocksStart, blocks)) {
            imageLength = endOffset;
            bytesInFlight = blocks.byteSize();
        }
    }

    /** Waits for the write in flight, and returns whether there was one that has made all of its bytes durable. */
    boolean finishAppend() throws IOException {
        long expectedBytes = bytesInFlight;
        bytesInFlight = 0;
        return expectedBytes > 0 && context.awaitWrite() == expectedBytes;
    }

    /** Fills {@code destination} and returns true if the image holds those bytes. Any thread may call. */
    boolean readImage(JournalFile file, long offset, ByteBuffer destination) {
        if (imageFile != file || offset + destination.remaining() > imageLength) {
            return false;
        }
        MemorySegment.copy(image, offset, MemorySegment.ofBuffer(destination), 0, destination.remaining());
        VarHandle.loadLoadFence();
        // The next segment may have taken the image during the copy.
        if (imageFile != file) {
            return false;
        }
        destination.position(destination.limit());
        return true;
    }

    @Override
    public void close() {
        context.close();
        arena.close();
    }
}
