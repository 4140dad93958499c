package io.rondo.storage.rows;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.api.DiskPressure;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Row;
import io.rondo.protocol.row.RowFilter;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GarbageCompactionTest {
    private static final int TOKEN_COUNT = 3000;

    @TempDir
    private Path directory;

    @Test
    void removesAndShortensRowsWithoutUncoveringOlderVersions() throws IOException {
        try (RowStoreFixture fixture = new RowStoreFixture(directory)) {
            writeRows(fixture, 1, _ -> 0);
            writeRows(fixture, 2, token -> token % 3);
            GarbageCompaction compaction = fixture.store.getGarbageCompaction();
            assertThat(tryCompact(compaction)).isFalse();

            RowFilter filter = (_, value) -> value[0] == 0 ? value : value[0] == 1 ? new byte[] {1} : null;
            compaction.setFilters(RowFilter.NONE, () -> filter);
            assertThat(tryCompact(compaction)).isFalse();
            assertThat(compaction.getBacklogBytes()).isPositive();

            compaction.setFilters(filter, () -> filter);
            assertThat(tryCompact(compaction)).isTrue();
            assertThat(compaction.getBacklogBytes()).isZero();

            fixture.crash();
            List<Row> rows = fixture.readPage(Span.ofInterval(Keys.getTokenStart(0), Keys.getTokenEnd(TOKEN_COUNT)))
                    .rows();
            assertThat(rows).hasSize(2 * TOKEN_COUNT / 3).allSatisfy(row -> {
                assertThat(Keys.getToken(row.key()) % 3).isEqualTo(row.value()[0]);
                assertThat(row.value()).hasSize(row.value()[0] == 0 ? 200 : 1);
            });
        }
    }

    private static boolean tryCompact(GarbageCompaction compaction) throws IOException {
        boolean isCompacted = false;
        for (int step = 0; step < 20; step++) {
            isCompacted |= compaction.runStep(DiskPressure.NONE);
        }
        return isCompacted;
    }

    private static void writeRows(RowStoreFixture fixture, long journalPosition, IntUnaryOperator firstByteByToken) {
        List<Write> writes = new ArrayList<>();
        for (int token = 0; token < TOKEN_COUNT; token++) {
            byte[] value = new byte[200];
            value[0] = (byte) firstByteByToken.applyAsInt(token);
            writes.add(new Write.Put(RowStoreFixture.createKey(token, 0), value));
        }
        fixture.getLoop().write(journalPosition, writes);
        fixture.flushWrites();
    }
}
