package io.rondo.storage.journal;

import io.rondo.storage.CorruptStorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Finds the end of the log, and tells a torn tail from damage. A frame is written only after its predecessor has been
 * synced, so an invalid frame is damage if any valid frame follows it, or if the manifest records it as synced.
 */
final class Recovery {
    /** The last valid frame of a segment. */
    private record LastFrame(Segment segment, int fileOffset, int length, long durableOffset) {}

    private Recovery() {}

    /** Reads the manifest, or creates it in an empty directory. */
    static Manifest loadManifest(JournalDirectory directory, int loopCount) throws IOException {
        List<String> fileNames = directory.listFiles();
        if (!fileNames.contains(Manifest.FILE_NAME)) {
            if (fileNames.stream().anyMatch(name -> name.startsWith(Segment.FILE_PREFIX))) {
                throw new CorruptStorageException("the journal has segments but no " + Manifest.FILE_NAME + " file");
            }
            Manifest manifest = Manifest.createEmpty(loopCount);
            directory.replaceFile(Manifest.FILE_NAME, manifest.encode());
            return manifest;
        }
        Manifest manifest = Manifest.decode(directory.readFile(Manifest.FILE_NAME));
        if (manifest.startPositions().length != loopCount) {
            throw new IOException("the journal was created for %d event loops and cannot be opened with %d"
                    .formatted(manifest.startPositions().length, loopCount));
        }
        for (Manifest.Entry entry : manifest.entries()) {
            if (!fileNames.contains(entry.getFileName())) {
                throw new CorruptStorageException("journal file " + entry.getFileName() + " is missing");
            }
        }
        return manifest;
    }

    /** Indexes {@code segments}, makes their frames durable and returns each loop's end position. */
    static long[] recoverSegments(Manifest manifest, List<Segment> segments, Executor executor) throws IOException {
        LastFrame lastFrame = scanSegments(segments, executor);
        long[] endPositions = findEndPositions(manifest, segments);
        if (lastFrame != null) {
            long durableOffset = Frames.computeDurableOffset(endPositions);
            if (durableOffset < lastFrame.durableOffset()) {
                throw new CorruptStorageException("the journal holds records up to offset %d, but had synced %d"
                        .formatted(durableOffset, lastFrame.durableOffset()));
            }
            rewriteFrame(lastFrame);
        }
        return endPositions;
    }

    private static @Nullable LastFrame scanSegments(List<Segment> segments, Executor executor) throws IOException {
        List<CompletableFuture<@Nullable LastFrame>> scans = new ArrayList<>();
        boolean isPreviousStarted = true;
        for (Segment segment : segments) {
            // Spare segments come last. The first one is searched for frames after a damaged start; the rest are not.
            boolean isStarted = startsWithSalt(segment);
            boolean isSpare = !isStarted && !isPreviousStarted;
            isPreviousStarted = isStarted;
            if (isSpare) {
                continue;
            }
            scans.add(CompletableFuture.<@Nullable LastFrame>supplyAsync(
                    () -> {
                        try {
                            return scanSegment(segment);
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    },
                    executor));
        }
        try {
            CompletableFuture.allOf(scans.toArray(CompletableFuture<?>[]::new)).join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException failure) {
                throw failure.getCause();
            }
            throw e;
        }
        for (CompletableFuture<@Nullable LastFrame> scan : scans.reversed()) {
            LastFrame lastFrame = scan.join();
            if (lastFrame != null) {
                return lastFrame;
            }
        }
        return null;
    }

    private static boolean startsWithSalt(Segment segment) throws IOException {
        return segment.getFile().getSize() >= Long.BYTES
                && new SegmentReader(segment, Long.BYTES, Long.BYTES).readLong(0)
                        == segment.getEntry().salt();
    }

    private static @Nullable LastFrame scanSegment(Segment segment) throws IOException {
        // A frame that extends the file is torn unless its padding is there too.
        int fileSize = Math.toIntExact(segment.getFile().getSize()) & -Frames.ALIGNMENT;
        SegmentReader reader = new SegmentReader(segment, fileSize, SegmentReader.SEQUENTIAL_BUFFER_BYTES);
        long salt = segment.getEntry().salt();
        LastFrame lastFrame = null;
        for (int offset = 0; offset <= fileSize - Frames.HEADER_BYTES; ) {
            ByteBuffer frame = reader.readLong(offset) == salt ? readFrame(reader, offset, fileSize) : null;
            if (frame == null) {
                offset += Frames.ALIGNMENT;
            } else if (offset == segment.getEndOffset()) {
                lastFrame = new LastFrame(segment, offset, frame.limit(), frame.getLong(Frames.DURABLE_OFFSET_OFFSET));
                segment.addFrame(frame);
                offset = segment.getEndOffset();
            } else {
                throw new CorruptStorageException("journal file %s is damaged at offset %d, before a valid frame at %d"
                        .formatted(segment.getFileName(), segment.getEndOffset(), offset));
            }
        }
        return lastFrame;
    }

    private static @Nullable ByteBuffer readFrame(SegmentReader reader, int offset, int fileSize) throws IOException {
        int length = reader.read(offset, Frames.HEADER_BYTES).getInt(Frames.LENGTH_OFFSET);
        if (length < Frames.HEADER_BYTES || length > fileSize - offset) {
            return null;
        }
        ByteBuffer frame = reader.read(offset, length);
        return Frames.hasValidChecksum(frame, length) ? frame : null;
    }

    private static long[] findEndPositions(Manifest manifest, List<Segment> segments) throws CorruptStorageException {
        long[] endPositions = manifest.startPositions().clone();
        for (int loopIndex = 0; loopIndex < endPositions.length; loopIndex++) {
            for (Segment segment : segments) {
                requireRecords(loopIndex, endPositions[loopIndex], segment.getFirstPosition(loopIndex));
                endPositions[loopIndex] = Math.max(endPositions[loopIndex], segment.getEndPosition(loopIndex));
            }
            requireRecords(loopIndex, endPositions[loopIndex], manifest.syncedPositions()[loopIndex]);
        }
        return endPositions;
    }

    private static void requireRecords(int loopIndex, long endPosition, long expectedPosition)
            throws CorruptStorageException {
        if (endPosition < expectedPosition) {
            throw new CorruptStorageException("the journal lacks the synced records of loop %d from position %d to %d"
                    .formatted(loopIndex, endPosition, expectedPosition));
        }
    }

    /** After a failed sync the page cache may hold the frame as clean, and a sync alone would not store it. */
    private static void rewriteFrame(LastFrame frame) throws IOException {
        JournalFile file = frame.segment().getFile();
        ByteBuffer bytes = ByteBuffer.allocate(Frames.alignLength(frame.length()));
        file.read(frame.fileOffset(), bytes);
        file.write(frame.fileOffset(), bytes.flip());
        file.sync();
    }
}
