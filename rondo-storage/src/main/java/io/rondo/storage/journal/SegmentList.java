package io.rondo.storage.journal;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * The segments and their manifest. Spare segments are created and entered in the manifest in advance, so that a commit
 * never waits for file system metadata. One thread commits and one maintains; neither holds the lock during I/O.
 */
final class SegmentList implements Closeable {
    /** Keeps file offsets within an int. */
    private static final int MAX_FILE_BYTES = Integer.MAX_VALUE - (1 << 20);

    private final JournalDirectory directory;
    private final JournalOptions options;
    private final RandomGenerator random;

    /** In log order. The last one receives frames. */
    private final List<Segment> usedSegments = new ArrayList<>();

    private final ArrayDeque<Segment> spareSegments = new ArrayDeque<>();
    private long nextFileNumber;

    SegmentList(JournalDirectory directory, JournalOptions options, RandomGenerator random) {
        this.directory = directory;
        this.options = options;
        this.random = random;
    }

    /**
     * Loads the segments of {@code manifest} and returns each loop's end position. Appends continue in a segment with a
     * new salt, so that the remains of a torn frame never become valid.
     */
    long[] recover(Manifest manifest, Executor scanExecutor) throws IOException {
        for (Manifest.Entry entry : manifest.entries()) {
            usedSegments.add(new Segment(entry, directory.openFile(entry.getFileName()), options.loopCount()));
            nextFileNumber = Math.max(nextFileNumber, entry.fileNumber() + 1);
        }
        long[] endPositions = Recovery.recoverSegments(manifest, usedSegments, scanExecutor);
        deleteUnlistedFiles(manifest);
        List<Segment> freeSegments = usedSegments.stream()
                .filter(segment -> segment.getEndOffset() == 0 || segment.isBelow(manifest.startPositions()))
                .toList();
        recycleSegments(freeSegments, manifest.startPositions(), endPositions, manifest.flushedWriteCount());
        usedSegments.add(spareSegments.remove());
        return endPositions;
    }

    private void deleteUnlistedFiles(Manifest manifest) throws IOException {
        Set<String> listedNames =
                manifest.entries().stream().map(Manifest.Entry::getFileName).collect(Collectors.toSet());
        for (String name : directory.listFiles()) {
            if (name.startsWith(Segment.FILE_PREFIX) && !listedNames.contains(name)) {
                directory.deleteFile(name);
            }
        }
    }

    /** The segment for the next frame. Without a spare segment, the current one grows past its preallocated size. */
    synchronized Segment selectSegment(int frameLength) throws IOException {
        int endOffset = usedSegments.getLast().getEndOffset();
        if (endOffset > 0 && frameLength > options.segmentBytes() - endOffset && !spareSegments.isEmpty()) {
            usedSegments.add(spareSegments.remove());
        } else if (frameLength > MAX_FILE_BYTES - endOffset) {
            throw new IOException("the journal has no spare segment, and the current one has " + endOffset + " bytes");
        }
        return usedSegments.getLast();
    }

    synchronized List<Segment> getUsedSegments() {
        return List.copyOf(usedSegments);
    }

    /** The segments that receive no more frames and hold no record at or above {@code positions}. */
    synchronized List<Segment> findSegmentsBelow(long[] positions) {
        return usedSegments.subList(0, usedSegments.size() - 1).stream()
                .filter(segment -> segment.isBelow(positions))
                .toList();
    }

    synchronized boolean hasSpareSegment() {
        return !spareSegments.isEmpty();
    }

    /** What can be written before a segment must be created, which happens when the last spare one is taken. */
    synchronized long getPreallocatedBytes() {
        return (long) spareSegments.size() * options.segmentBytes()
                - usedSegments.getLast().getEndOffset();
    }

    synchronized long getDiskBytes() {
        return getAllSegments().stream()
                .mapToLong(segment -> Math.max(options.segmentBytes(), segment.getEndOffset()))
                .sum();
    }

    /** Reuses or deletes {@code freeSegments}, provides at least one spare segment, and writes the manifest. */
    void recycleSegments(
            List<Segment> freeSegments, long[] startPositions, long[] syncedPositions, long flushedWriteCount)
            throws IOException {
        List<Segment> listedSegments;
        int spareCount;
        synchronized (this) {
            listedSegments = getAllSegments();
            spareCount = spareSegments.size();
        }
        int reuseCount = Math.clamp(options.maxSpareSegments() - spareCount, 0, freeSegments.size());
        List<Segment> newSpares = new ArrayList<>();
        for (Segment segment : freeSegments.subList(0, reuseCount)) {
            newSpares.add(
                    new Segment(createEntry(segment.getEntry().fileNumber()), segment.getFile(), options.loopCount()));
        }
        if (spareCount + reuseCount == 0) {
            Manifest.Entry entry = createEntry(nextFileNumber++);
            JournalFile file = directory.createFile(entry.getFileName(), options.segmentBytes());
            newSpares.add(new Segment(entry, file, options.loopCount()));
        }
        listedSegments.removeAll(freeSegments);
        listedSegments.addAll(newSpares);
        List<Manifest.Entry> entries =
                listedSegments.stream().map(Segment::getEntry).toList();
        directory.replaceFile(
                Manifest.FILE_NAME, new Manifest(startPositions, syncedPositions, flushedWriteCount, entries).encode());
        synchronized (this) {
            usedSegments.removeAll(freeSegments);
            spareSegments.addAll(newSpares);
        }
        for (Segment segment : freeSegments.subList(reuseCount, freeSegments.size())) {
            segment.getFile().close();
            directory.deleteFile(segment.getFileName());
        }
    }

    private Manifest.Entry createEntry(long fileNumber) {
        return new Manifest.Entry(fileNumber, Frames.createSalt(random));
    }

    private synchronized List<Segment> getAllSegments() {
        List<Segment> segments = new ArrayList<>(usedSegments);
        segments.addAll(spareSegments);
        return segments;
    }

    @Override
    public void close() throws IOException {
        for (Segment segment : getAllSegments()) {
            segment.getFile().close();
        }
    }
}
