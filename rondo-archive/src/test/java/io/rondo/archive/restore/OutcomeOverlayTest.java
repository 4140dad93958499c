package io.rondo.archive.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.archive.format.WriteSource;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutcomeOverlayTest {
    private static final int KEY_COUNT = 40;

    private static WriteSource createSource(List<Write> writes) {
        return visitor -> {
            for (Write write : writes) {
                visitor.visitWrite(write);
            }
        };
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 300, Long.MAX_VALUE})
    void mergedRowsEqualRowsWithWritesAppliedInOrder(long maxBytes) throws Exception {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2000; round++) {
            NavigableMap<byte[], byte[]> expected = new TreeMap<>(Keys.ORDER);
            for (byte key = 0; key < KEY_COUNT; key += (byte) random.nextInt(1, 4)) {
                expected.put(new byte[] {key}, new byte[] {-1});
            }
            NavigableMap<byte[], byte[]> initial = new TreeMap<>(expected);
            List<Write> writes = new ArrayList<>();
            for (byte index = 0; index < 15; index++) {
                byte[] key = {(byte) random.nextInt(KEY_COUNT)};
                Write write = switch (random.nextInt(3)) {
                    case 0 -> new Write.Put(key, new byte[] {index});
                    case 1 -> new Write.Delete(key);
                    default -> new Write.DeleteInterval(key, new byte[] {(byte) (key[0] + random.nextInt(1, 10))});
                };
                write.applyTo(expected);
                writes.add(write);
            }
            OutcomeOverlay overlay = new OutcomeOverlay(new byte[0], maxBytes);
            for (Write write : writes) {
                overlay.addWrite(write);
                assertThat((long) overlay.getRows().size()).isLessThanOrEqualTo(Math.max(1, maxBytes / 80));
            }
            List<Write.Put> merged = new ArrayList<>();
            RowMerger.mergeRows(
                    createSource(initial.entrySet().stream()
                            .<Write>map(row -> new Write.Put(row.getKey(), row.getValue()))
                            .toList()),
                    createSource(writes),
                    maxBytes,
                    merged::add);
            assertThat(merged).map(Write.Put::key).containsExactlyElementsOf(expected.keySet());
            assertThat(merged).map(Write.Put::value).containsExactlyElementsOf(expected.values());
        }
    }
}
