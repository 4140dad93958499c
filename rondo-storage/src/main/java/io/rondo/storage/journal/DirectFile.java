package io.rondo.storage.journal;

import io.rondo.storage.linux.DirectIo;
import io.rondo.storage.linux.SystemCall;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A segment file whose frames go through a {@link DirectWriter}. {@link #sync} writes a frame that the writer has declined. */
final class DirectFile implements JournalFile {
    /** Catch-up reads single records from all over a segment, of which direct writes leave nothing in the page cache. */
    private static final int READ_AROUND_BYTES = 128 << 10;

    private static final int POSIX_FADV_WILLNEED = 3;

    private final JournalFile bufferedFile;
    private final DirectWriter writer;
    private final int descriptor;
    private @Nullable ByteBuffer unsyncedFrame;
    private long unsyncedOffset;

    /** The start of the last read-around, which nearby reads need not request again. */
    private volatile long advisedOffset = -1;

    DirectFile(Path path, JournalFile bufferedFile, DirectWriter writer) {
        this.bufferedFile = bufferedFile;
        this.writer = writer;
        descriptor = DirectIo.openForWriting(path);
    }

    @Override
    public long getSize() throws IOException {
        return bufferedFile.getSize();
    }

    @Override
    public void read(long offset, ByteBuffer destination) throws IOException {
        if (!writer.readImage(this, offset, destination)) {
            long alignedOffset = offset & -READ_AROUND_BYTES;
            if (destination.remaining() < READ_AROUND_BYTES && alignedOffset != advisedOffset) {
                advisedOffset = alignedOffset;
                SystemCall.FADVISE.call(descriptor, alignedOffset, READ_AROUND_BYTES, POSIX_FADV_WILLNEED, 0);
            }
            bufferedFile.read(offset, destination);
        }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
        bufferedFile.write(offset, source);
    }

    @Override
    public void appendFrame(long offset, ByteBuffer frame) {
        unsyncedFrame = frame;
        unsyncedOffset = offset;
        writer.startAppend(this, descriptor, offset, frame);
    }

    @Override
    public void sync() throws IOException {
        ByteBuffer frame = unsyncedFrame;
        unsyncedFrame = null;
        if (frame == null) {
            bufferedFile.sync();
        } else if (!writer.finishAppend()) {
            bufferedFile.write(unsyncedOffset, frame);
            bufferedFile.sync();
        }
    }

    @Override
    public void close() throws IOException {
        SystemCall.CLOSE.call(descriptor, 0);
        bufferedFile.close();
    }
}
