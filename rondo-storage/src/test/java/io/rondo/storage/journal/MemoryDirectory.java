package io.rondo.storage.journal;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** A directory that can lose unsynced bytes, fail, and stop at a chosen operation. */
final class MemoryDirectory implements JournalDirectory {
    final class MemoryFile implements JournalFile {
        byte[] cachedBytes;
        byte[] durableBytes;
        private int dirtyStart = Integer.MAX_VALUE;
        private int dirtyEnd;

        MemoryFile(byte[] bytes) {
            cachedBytes = bytes.clone();
            durableBytes = bytes.clone();
        }

        @Override
        public long getSize() {
            return cachedBytes.length;
        }

        @Override
        public void read(long offset, ByteBuffer destination) throws IOException {
            if (offset + destination.remaining() > cachedBytes.length) {
                throw new EOFException();
            }
            destination.put(cachedBytes, (int) offset, destination.remaining());
        }

        @Override
        public void write(long offset, ByteBuffer source) throws IOException {
            countOperation();
            int endOffset = (int) offset + source.remaining();
            cachedBytes = Arrays.copyOf(cachedBytes, Math.max(cachedBytes.length, endOffset));
            source.get(cachedBytes, (int) offset, source.remaining());
            dirtyStart = Math.min(dirtyStart, (int) offset);
            dirtyEnd = Math.max(dirtyEnd, endOffset);
        }

        /** As on Linux, a failed sync leaves the bytes in the cache, and a later sync does not write them. */
        @Override
        public void sync() throws IOException {
            try {
                countOperation();
                persistDirtyBytes(_ -> true);
            } finally {
                dirtyStart = Integer.MAX_VALUE;
                dirtyEnd = 0;
            }
        }

        private void persistDirtyBytes(IntPredicate isPersisted) {
            for (int offset = dirtyStart; offset < dirtyEnd; offset++) {
                if (isPersisted.test(offset - dirtyStart)) {
                    if (offset >= durableBytes.length) {
                        durableBytes = Arrays.copyOf(durableBytes, offset + 1);
                    }
                    durableBytes[offset] = cachedBytes[offset];
                }
            }
        }

        @Override
        public void close() {}
    }

    final Map<String, MemoryFile> files = new TreeMap<>();

    /** The number of modifying operations that succeed before all fail. */
    int remainingOperationCount = Integer.MAX_VALUE;

    /** Runs before each modifying operation, on its thread. */
    Runnable operationListener = () -> {};

    private void countOperation() throws IOException {
        operationListener.run();
        if (remainingOperationCount-- <= 0) {
            throw new IOException("injected I/O error");
        }
    }

    /** Cuts the power. {@code isPersisted} selects the unsynced bytes that survive, by their index among them. */
    void crash(IntPredicate isPersisted) {
        files.values().forEach(file -> file.persistDirtyBytes(isPersisted));
        files.replaceAll((_, file) -> new MemoryFile(file.durableBytes));
        remainingOperationCount = Integer.MAX_VALUE;
    }

    List<String> listSegmentFiles() {
        return listFiles().stream()
                .filter(name -> name.startsWith(Segment.FILE_PREFIX))
                .toList();
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public JournalFile createFile(String name, int sizeBytes) throws IOException {
        countOperation();
        if (files.putIfAbsent(name, new MemoryFile(new byte[sizeBytes])) != null) {
            throw new AssertionError("file " + name + " exists");
        }
        return files.get(name);
    }

    @Override
    public JournalFile openFile(String name) {
        return files.get(name);
    }

    @Override
    public void deleteFile(String name) throws IOException {
        countOperation();
        files.remove(name);
    }

    @Override
    public byte[] readFile(String name) {
        return files.get(name).cachedBytes.clone();
    }

    @Override
    public void replaceFile(String name, byte[] contents) throws IOException {
        countOperation();
        files.put(name, new MemoryFile(contents));
    }
}
