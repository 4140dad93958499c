package io.rondo.storage.journal;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** A segment file in the file system. */
final class DiskFile implements JournalFile {
    private final FileChannel channel;

    DiskFile(FileChannel channel) {
        this.channel = channel;
    }

    @Override
    public long getSize() throws IOException {
        return channel.size();
    }

    @Override
    public void read(long offset, ByteBuffer destination) throws IOException {
        long endOffset = offset + destination.remaining();
        while (destination.hasRemaining()) {
            if (channel.read(destination, endOffset - destination.remaining()) < 0) {
                throw new EOFException("a journal file ends before offset " + endOffset);
            }
        }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
        long endOffset = offset + source.remaining();
        while (source.hasRemaining()) {
            channel.write(source, endOffset - source.remaining());
        }
    }

    @Override
    public void sync() throws IOException {
        channel.force(false);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
