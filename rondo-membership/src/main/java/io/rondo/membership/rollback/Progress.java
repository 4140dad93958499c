package io.rondo.membership.rollback;

import java.util.List;

/**
 * How far one run of a node has come.
 *
 * @param runId random, so that it distinguishes two runs that a restored disk gave the same incarnation
 * @param journalOffset the durable offset of the node's journal
 */
public record Progress(int incarnation, long runId, long journalOffset) {
    /** Nothing is known of the node. */
    public static final Progress NONE = new Progress(0, 0, 0);

    /** The number of its most recent runs that a disk records. */
    public static final int MAX_RUN_COUNT = 256;

    /**
     * Whether a disk holds everything up to this progress.
     *
     * @param runs the start of each run that the disk records, oldest first; the last is the current run
     */
    public boolean isCoveredBy(List<Progress> runs) {
        for (int index = 0; index < runs.size(); index++) {
            if (runs.get(index).runId == runId) {
                return index == runs.size() - 1 || runs.get(index + 1).journalOffset >= journalOffset;
            }
        }
        return equals(NONE) || (runs.size() == MAX_RUN_COUNT && incarnation < runs.getFirst().incarnation);
    }

    boolean isAfter(Progress other) {
        return runId == other.runId ? journalOffset > other.journalOffset : incarnation > other.incarnation;
    }
}
