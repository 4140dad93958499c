package io.rondo.simulator.disk;

import io.rondo.simulator.core.SeededRandom;
import io.rondo.storage.journal.JournalFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A file with a page cache. */
final class SimulatedFile implements JournalFile {
    private record UnsyncedWrite(int offset, byte[] oldBytes) {}

    private final BooleanSupplier isDiskFailed;
    private final List<UnsyncedWrite> unsyncedWrites = new ArrayList<>();
    private byte[] bytes;

    SimulatedFile(byte[] bytes, BooleanSupplier isDiskFailed) {
        this.bytes = bytes;
        this.isDiskFailed = isDiskFailed;
    }

    @Override
    public long getSize() {
        return bytes.length;
    }

    @Override
    public void read(long offset, ByteBuffer destination) throws IOException {
        if (offset + destination.remaining() > bytes.length) {
            throw new EOFException("offset %d and length %d exceed the file size %d"
                    .formatted(offset, destination.remaining(), bytes.length));
        }
        destination.put(bytes, (int) offset, destination.remaining());
    }

    @Override
    public void write(long offset, ByteBuffer source) {
        int end = (int) offset + source.remaining();
        if (end > bytes.length) {
            bytes = Arrays.copyOf(bytes, end);
        }
        unsyncedWrites.add(new UnsyncedWrite((int) offset, Arrays.copyOfRange(bytes, (int) offset, end)));
        source.get(bytes, (int) offset, source.remaining());
    }

    @Override
    public void sync() throws IOException {
        if (isDiskFailed.getAsBoolean()) {
            throw new SimulatedDirectory.InjectedFailure();
        }
        unsyncedWrites.clear();
    }

    @Override
    public void close() {}

    byte[] copyBytes() {
        return bytes.clone();
    }

    /** Keeps, loses or tears each unsynced write. It loses all of them unless {@code mayKeepWrites}. */
    void losePower(SeededRandom random, boolean mayKeepWrites) {
        for (UnsyncedWrite write : unsyncedWrites.reversed()) {
            int length = write.oldBytes().length;
            int lostStart = mayKeepWrites ? random.choose(List.of(0, 0, length, random.nextInt(length + 1))) : 0;
            int lostEnd = mayKeepWrites && random.nextBoolean() ? random.nextInt(lostStart, length + 1) : length;
            System.arraycopy(write.oldBytes(), lostStart, bytes, write.offset() + lostStart, lostEnd - lostStart);
        }
        unsyncedWrites.clear();
    }
}
