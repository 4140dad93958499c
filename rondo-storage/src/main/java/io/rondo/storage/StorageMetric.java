package io.rondo.storage;

/** What {@link Storage#getMetric} reports. */
public enum StorageMetric {
    JOURNAL_SYNCS(true, "Group commits of the journal."),
    JOURNAL_SYNC_MICROS(true, "Time spent in writing and syncing the journal."),
    JOURNAL_PENDING_SYNC_MICROS(false, "Age of the group commit in progress."),
    JOURNAL_WRITTEN_BYTES(true, "Bytes written to the journal."),
    JOURNAL_DISK_BYTES(false, "Size of the journal's segments, spare ones included."),
    DISK_PRESSURE(false, "0 none, 1 moderate, 2 high (no space for new data), 3 critical (none for deletions either)."),
    ROW_CACHE_READS(true, "Spans read from the row cache."),
    ROW_MEMORY_READS(true, "Spans read on an event loop from write buffers or Bloom filters."),
    ROW_FILE_READS(true, "Spans read from the table files."),
    ROW_BACKLOG_BYTES(false, "Size of the buffered writes whose flush has not begun."),
    ROW_INDEX_BYTES(false, "Memory of the table files' indexes and filters, which the row cache gives up."),
    ROW_DISK_BYTES(false, "Size of the row store's table files."),
    ROW_GARBAGE_BYTES(false, "Estimated size of the expired and dropped data that compaction has yet to remove."),
    ROW_PENDING_COMPACTION_BYTES(false, "Estimated size of the data that compaction has yet to rewrite.");

    private final boolean isCounter;
    private final String description;

    StorageMetric(boolean isCounter, String description) {
        this.isCounter = isCounter;
        this.description = description;
    }

    /** Whether the value is a total since the process started. Otherwise it is a gauge. */
    public boolean isCounter() {
        return isCounter;
    }

    public String getDescription() {
        return description;
    }
}
