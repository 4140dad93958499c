package io.rondo.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Write;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class OutcomeOverlayTest {
    private static final int KEY_COUNT = 40;

    @Test
    void mergedRowsEqualRowsWithWritesAppliedInOrder() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 2000; round++) {
            NavigableMap<byte[], byte[]> expected = new TreeMap<>(Keys.ORDER);
            for (byte key = 0; key < KEY_COUNT; key++) {
                expected.put(new byte[] {key}, new byte[] {-1});
            }
            NavigableMap<byte[], byte[]> merged = new TreeMap<>(expected);
            OutcomeOverlay overlay = new OutcomeOverlay();
            for (byte index = 0; index < 15; index++) {
                byte[] key = {(byte) random.nextInt(KEY_COUNT)};
                Write write = switch (random.nextInt(3)) {
                    case 0 -> new Write.Put(key, new byte[] {index});
                    case 1 -> new Write.Delete(key);
                    default -> new Write.DeleteInterval(key, new byte[] {(byte) (key[0] + random.nextInt(1, 10))});
                };
                write.applyTo(expected);
                overlay.addWrite(write);
            }
            merged.keySet().removeIf(overlay::supersedesKey);
            overlay.getRows()
                    .forEach((key, value) -> assertThat(merged.put(key, value)).isNull());
            assertThat(merged.keySet()).containsExactlyElementsOf(expected.keySet());
            assertThat(merged.values()).containsExactlyElementsOf(expected.values());
        }
    }
}
