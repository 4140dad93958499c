package io.rondo.storage.table;

import java.util.ArrayList;
import java.util.List;

/**
 * Chooses the files whose index partitions and filters are in memory. Newer files come first: every miss probes them, and they are the
 * smallest part of the data.
 */
final class ResidencyPlan {
    /** Each step publishes a new set of files, and an evicted file's memory is freed only afterwards. */
    private static final int STEPS_PER_BUDGET = 16;

    private ResidencyPlan() {}

    /** The next of {@code files}, which are ordered from the newest, that must be loaded or evicted to approach {@code budgetBytes}. */
    static List<TableFile> selectFilesToReopen(List<TableFile> files, long budgetBytes) {
        List<TableFile> evictions = new ArrayList<>();
        List<TableFile> loads = new ArrayList<>();
        long plannedBytes = files.stream().mapToLong(TableFile::getSummaryBytes).sum();
        long loadBytes = 0;
        for (TableFile file : files) {
            plannedBytes += file.getEvictableBytes();
            if (file.isUnopenable()) {
                continue;
            }
            if (plannedBytes > budgetBytes && file.isResident()) {
                evictions.add(file);
            } else if (plannedBytes <= budgetBytes
                    && !file.isResident()
                    && loadBytes <= budgetBytes / STEPS_PER_BUDGET) {
                loads.add(file);
                loadBytes += file.getEvictableBytes();
            }
        }
        return evictions.isEmpty() ? loads : evictions;
    }
}
