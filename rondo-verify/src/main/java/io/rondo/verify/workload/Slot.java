package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A row of a table with the columns {@link #COLUMNS}. */
record Slot(long partition, int index) {
    static final String COLUMNS = "slot int, version bigint, PRIMARY KEY (id, slot)";

    String getKey() {
        return partition + "/" + index;
    }

    /** The version in each of {@code rows}, and {@link Request#ABSENT} for the other {@code coveredSlots}. */
    static Map<String, Long> parseVersions(List<Row> rows, List<Slot> coveredSlots) {
        Map<String, Long> versions = new HashMap<>();
        for (Row row : rows) {
            String key = new Slot(row.getLong("id"), row.getInt("slot")).getKey();
            if (row.isNull("version") || versions.put(key, row.getLong("version")) != null) {
                throw new IllegalStateException("row " + key + " has no version or is returned twice");
            }
        }
        coveredSlots.forEach(slot -> versions.putIfAbsent(slot.getKey(), Request.ABSENT));
        return versions;
    }

    /** The slots from {@code firstIndex} up to, but without, {@code endIndex}. */
    static List<Slot> listSlots(long partition, int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(index -> new Slot(partition, index))
                .toList();
    }

    static Map<String, Long> mapToVersion(List<Slot> slots, long version) {
        return slots.stream().collect(Collectors.toMap(Slot::getKey, _ -> version));
    }
}
