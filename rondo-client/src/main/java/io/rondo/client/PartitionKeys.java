package io.rondo.client;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.internal.core.util.RoutingKey;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node sorts the sets and maps in a partition key before it computes the token, whereas the driver keeps their order. */
final class PartitionKeys {
    private PartitionKeys() {}

    /** The routing key of {@code statement} as a node serializes it, or null if that is the driver's or the application has set one. */
    static @Nullable ByteBuffer findSortedKey(Statement<?> statement) {
        if (statement instanceof BatchStatement batch) {
            for (Statement<?> child : batch) {
                ByteBuffer childKey = child.getRoutingKey();
                if (childKey != null) {
                    return childKey.equals(batch.getRoutingKey()) ? findSortedKey(child) : null;
                }
            }
        }
        if (!(statement instanceof BoundStatement bound)) {
            return null;
        }
        List<Integer> indexes = bound.getPreparedStatement().getPartitionKeyIndices();
        if (indexes.stream()
                        .allMatch(index ->
                                ValueOrder.getPartTypes(bound.getType(index)).isEmpty())
                || indexes.stream().anyMatch(index -> !bound.isSet(index) || bound.isNull(index))) {
            return null;
        }
        ByteBuffer[] values = indexes.stream().map(bound::getBytesUnsafe).toArray(ByteBuffer[]::new);
        if (!RoutingKey.compose(values).equals(bound.getRoutingKey())) {
            return null;
        }
        for (int index = 0; index < values.length; index++) {
            values[index] = ValueOrder.sortElements(bound.getType(indexes.get(index)), values[index]);
        }
        return RoutingKey.compose(values);
    }
}
