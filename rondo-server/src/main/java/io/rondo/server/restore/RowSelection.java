package io.rondo.server.restore;

import io.rondo.cql.row.Partition;
import io.rondo.protocol.row.Write;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The rows that a restore writes.
 *
 * @param tableIds those of the archive. {@link Partition#NO_TABLE} stands for the statuses of requests.
 * @param newTableId the live table that receives the rows, or {@link Partition#NO_TABLE} if a whole cluster is restored
 * @param partitionKeys the serialized keys of the selected partitions, or none to select all
 */
public record RowSelection(Set<Integer> tableIds, int newTableId, List<byte[]> partitionKeys) {
    Predicate<byte[]> createKeyFilter() {
        Set<ByteBuffer> selectedKeys =
                partitionKeys.stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
        return key -> tableIds.contains(Partition.getTableId(key))
                && (selectedKeys.isEmpty() || selectedKeys.contains(ByteBuffer.wrap(Partition.getKeyValue(key, 0, 1))));
    }

    Write.Put moveToNewTable(Write.Put row) {
        if (newTableId == Partition.NO_TABLE) {
            return row;
        }
        Partition partition = Partition.create(newTableId, Partition.getKeyValue(row.key(), 0, 1));
        return new Write.Put(partition.getKey(Partition.ofKey(row.key()).getSuffix(row.key())), row.value());
    }
}
