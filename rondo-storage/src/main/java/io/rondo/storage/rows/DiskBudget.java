package io.rondo.storage.rows;

import io.rondo.protocol.api.DiskPressure;

/**
 * Compares the free space of a disk with what the storage may yet need. The margins shrink with the disk and with the data.
 *
 * @param tableBytes the size of the table files
 * @param bufferedBytes the size of the writes that are not flushed yet
 * @param flushBytes the size of one full write buffer of each loop
 */
record DiskBudget(long capacityBytes, long freeBytes, long tableBytes, long bufferedBytes, long flushBytes) {
    /** Two journal segments, and the small files. */
    private static final long MAX_FLOOR_BYTES = 80 << 20;

    /** The growth of the journal between two checkpoints. */
    private static final long MAX_JOURNAL_MARGIN_BYTES = 128 << 20;

    /** A usual compaction of level 0 has fewer flushes as its input. */
    private static final int COMPACTION_FLUSHES = 32;

    private static final int LARGE_DISK_IN_RESERVES = 64;

    /** The free space that neither flushes nor compactions may take, because a failed write of the journal stops the node. */
    long getFloorBytes() {
        return Math.min(MAX_FLOOR_BYTES, capacityBytes / 16);
    }

    /**
     * The size of the {@link ReserveFile}, whose release lifts a full disk above critical pressure. A store smaller than that holds none on a
     * large disk, which hundreds of local nodes may share.
     */
    long getReserveBytes() {
        long reserveBytes = getFloorBytes() + getJournalMarginBytes();
        return tableBytes < reserveBytes && capacityBytes > LARGE_DISK_IN_RESERVES * reserveBytes ? 0 : reserveBytes;
    }

    /** Whether a flush of the buffers would leave less than the floor. */
    boolean isBelowFloor() {
        return freeBytes - bufferedBytes < getFloorBytes();
    }

    DiskBudget addFreeBytes(long byteCount) {
        return new DiskBudget(capacityBytes, freeBytes + byteCount, tableBytes, bufferedBytes, flushBytes);
    }

    boolean hasAmpleSpace() {
        return getHeadroomBytes(0, Math.min(tableBytes, COMPACTION_FLUSHES * flushBytes)) >= getWarningBytes();
    }

    /**
     * The space that remains for new data, after the buffers have been flushed and compacted.
     *
     * @param temporaryBytes the size of the unfinished output and the obsolete input of compactions
     * @param compactionBytes the size of the input of the next compactions
     */
    long getHeadroomBytes(long temporaryBytes, long compactionBytes) {
        return freeBytes + temporaryBytes - compactionBytes - 2 * bufferedBytes - getFloorBytes() - getMarginBytes();
    }

    /** With less headroom, deleted and overwritten rows must be compacted away. */
    long getWarningBytes() {
        return tableBytes / 8 + getMarginBytes();
    }

    /** The parameters are those of {@link #getHeadroomBytes}. */
    DiskPressure getPressure(long temporaryBytes, long compactionBytes) {
        if (addFreeBytes(temporaryBytes).isBelowFloor()) {
            return DiskPressure.CRITICAL;
        } else if (getHeadroomBytes(temporaryBytes, compactionBytes) < 0) {
            return DiskPressure.HIGH;
        }
        return hasAmpleSpace() ? DiskPressure.NONE : DiskPressure.MODERATE;
    }

    /** For deletions, and for the writes that start before their coordinators learn of the pressure. */
    private long getMarginBytes() {
        return getJournalMarginBytes() + Math.min(2 * flushBytes, tableBytes / 8);
    }

    long getJournalMarginBytes() {
        return Math.min(MAX_JOURNAL_MARGIN_BYTES, capacityBytes / 8);
    }
}
