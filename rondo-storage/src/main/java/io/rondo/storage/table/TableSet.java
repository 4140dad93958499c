package io.rondo.storage.table;

import io.rondo.protocol.row.Keys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The table files of the database at one instant. They stay open while the set has references, even if they are deleted. */
final class TableSet {
    /** @param file null if it could not be opened */
    record Member(
            String name,
            byte[] smallestKey,
            byte[] largestKey,
            @Nullable TableFile file) {
        Member withFile(@Nullable TableFile otherFile) {
            return new Member(name, smallestKey, largestKey, otherFile);
        }
    }

    /** From the newest: each file of level 0 alone, and then each other level in key order. */
    private final List<List<Member>> sortedRuns;

    private final Runnable onUnused;
    private final AtomicInteger referenceCount = new AtomicInteger(1);

    /** The caller holds the first reference. */
    TableSet(List<List<Member>> sortedRuns, Runnable onUnused) {
        this.sortedRuns = sortedRuns;
        this.onUnused = onUnused;
    }

    /**
     * The files, from the newest, that may have entries or range tombstones from {@code start} to the exclusive {@code end}. Their
     * filters have had only the first probe for {@code hash}.
     */
    List<TableFile> findFiles(byte[] start, byte[] end, long hash) throws UnreadableTableException {
        List<TableFile> files = findOverlappingFiles(start, end);
        int[] bits = new int[files.size()];
        for (int index = 0; index < bits.length; index++) {
            bits[index] = files.get(index).getFirstFilterBit(hash);
        }
        List<TableFile> candidates = new ArrayList<>(bits.length);
        for (int index = 0; index < bits.length; index++) {
            if (bits[index] != 0 || files.get(index).hasRangeTombstones()) {
                candidates.add(files.get(index));
            }
        }
        return candidates;
    }

    /** Shortens the interval from {@code start} to {@code end}, so that it overlaps at most one file of each level above 0. */
    byte[] findFirstFileEnd(byte[] start, byte[] end) {
        byte[] firstEnd = end;
        for (List<Member> run : sortedRuns) {
            int index = findFirstMember(run, start);
            if (index < run.size()) {
                firstEnd = Keys.min(firstEnd, Keys.getSuccessor(run.get(index).largestKey()));
            }
        }
        return firstEnd;
    }

    /** From the newest. */
    List<TableFile> findOverlappingFiles(byte[] start, byte[] end) throws UnreadableTableException {
        List<TableFile> files = new ArrayList<>(sortedRuns.size());
        for (List<Member> run : sortedRuns) {
            for (int index = findFirstMember(run, start);
                    index < run.size() && Keys.ORDER.compare(run.get(index).smallestKey(), end) < 0;
                    index++) {
                TableFile file = run.get(index).file();
                if (file == null) {
                    throw new UnreadableTableException(run.get(index).name() + " is not open");
                }
                files.add(file);
            }
        }
        return files;
    }

    boolean mayContain(byte[] key) throws UnreadableTableException {
        long hash = RocksDbFunctions.hashKey(key, key.length);
        for (TableFile file : findFiles(key, Keys.getSuccessor(key), hash)) {
            if (file.mayContain(hash)) {
                return true;
            }
        }
        return false;
    }

    private static int findFirstMember(List<Member> run, byte[] start) {
        int low = 0;
        int high = run.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (Keys.ORDER.compare(run.get(middle).largestKey(), start) < 0) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** The same files, of which some have been opened again. */
    List<List<Member>> replaceFiles(Map<TableFile, TableFile> replacements) {
        return sortedRuns.stream()
                .map(run -> run.stream()
                        .map(member -> member.withFile(replacements.getOrDefault(member.file(), member.file())))
                        .toList())
                .toList();
    }

    Stream<Member> streamMembers() {
        return sortedRuns.stream().flatMap(List::stream);
    }

    Stream<TableFile> streamFiles() {
        return streamMembers().map(Member::file).filter(Objects::nonNull);
    }

    /** Adds a reference, unless the last one has been released. */
    boolean tryRetain() {
        return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            onUnused.run();
        }
    }

    boolean isUnused() {
        return referenceCount.get() == 0;
    }
}
