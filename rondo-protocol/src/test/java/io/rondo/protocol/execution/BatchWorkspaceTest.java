package io.rondo.protocol.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.ring.NodeSet;
import io.rondo.protocol.ring.Placement;
import io.rondo.protocol.ring.Ranges;
import io.rondo.protocol.ring.Ring;
import io.rondo.protocol.ring.Topology;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import io.rondo.protocol.txn.Timestamp;
import io.rondo.protocol.txn.TokenRows;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The workspace keeps its rows in a hash table until it needs their order. No result may show when that was. */
final class BatchWorkspaceTest {
    private static final int SEED_COUNT = 200;

    @Test
    void matchesAnOrderedMapBeforeAndAfterItsFirstScan() {
        List<byte[]> keys = IntStream.range(0, 100)
                .mapToObj(index -> ByteBuffer.wrap(Keys.allocate(index % 7, 1 + index % 11))
                        .put(Keys.TOKEN_LENGTH, (byte) index)
                        .array())
                .toList();
        IntStream.range(0, SEED_COUNT).forEach(seed -> checkOperations(keys, new SplittableRandom(seed)));
    }

    @Test
    void matchesAnOrderedMapIfAllKeysHaveOneHash() {
        List<byte[]> keys = IntStream.range(0, 60)
                .mapToObj(index -> ByteBuffer.allocate(2 * Long.BYTES)
                        .putLong(-HashCommon.mix((long) index))
                        .putLong(index)
                        .array())
                .toList();
        HashedRows hashed = new HashedRows();
        keys.forEach(key -> hashed.putInput(key, key));
        assertThat(hashed.hasLongChain()).isTrue();
        IntStream.range(0, SEED_COUNT).forEach(seed -> checkOperations(keys, new SplittableRandom(seed)));
    }

    private static void checkOperations(List<byte[]> keys, SplittableRandom random) {
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        random.ints(random.nextInt(40), 0, keys.size())
                .forEach(index -> rows.put(keys.get(index), new byte[] {(byte) index}));
        List<TokenRows> inputs = rows.entrySet().stream()
                .map(row -> new TokenRows(
                        Keys.getToken(row.getKey()), Timestamp.ZERO, List.of(new Row(row.getKey(), row.getValue()))))
                .toList();
        BatchWorkspace workspace = createWorkspace();
        workspace.setInput(inputs, List.of());
        NavigableMap<byte[], Write> lastWrites = new TreeMap<>(Keys.ORDER);
        for (int remainingCount = random.nextInt(150); remainingCount > 0; remainingCount--) {
            byte[] key = keys.get(random.nextInt(keys.size())).clone();
            assertThat(workspace.get(key)).isEqualTo(rows.get(key));
            assertThat(workspace.isWritten(key)).isEqualTo(lastWrites.containsKey(key));
            int choice = random.nextInt(200);
            if (choice == 0) {
                workspace.setInput(inputs, List.of());
            } else if (choice == 1) {
                Span span = Span.ofInterval(key, Keys.getSuccessor(key));
                assertThat(workspace.scan(span).byteCount())
                        .isEqualTo(span.readFrom(rows).byteCount());
            } else {
                Write write = choice < 40 ? new Write.Delete(key) : new Write.Put(key, new byte[choice]);
                write.applyTo(rows);
                lastWrites.put(key, write);
                workspace.write(write);
            }
        }
        long[] tokens =
                keys.stream().mapToLong(Keys::getToken).distinct().sorted().toArray();
        assertThat(workspace.getWrites()).containsExactlyElementsOf(lastWrites.values());
        assertThat(workspace.listWritesByToken(tokens).stream().flatMap(List::stream))
                .containsExactlyElementsOf(lastWrites.values());
        assertThat(workspace.getWrittenBytes())
                .isEqualTo(lastWrites.values().stream()
                        .mapToLong(Write::getValueBytes)
                        .sum());
    }

    private static BatchWorkspace createWorkspace() {
        Ranges ranges = new Ranges(2);
        List<Placement> placements = Collections.nCopies(ranges.getCount(), Placement.createStable(1, NodeSet.of(1)));
        return new BatchWorkspace(new Ring(new Topology(1, ranges, placements)), 1);
    }
}
