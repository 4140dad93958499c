package io.rondo.storage.rows;

import static io.rondo.storage.rows.RowStoreFixture.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.protocol.host.PageSource;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Page;
import io.rondo.protocol.row.Span;
import io.rondo.protocol.row.Write;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A read needs heap for its result, not for the deleted rows and old versions that it passes. Those exceed the heap here. */
class ReadMemoryTest {
    private static final int ROW_COUNT = 4000;
    private static final int VALUE_BYTES = 25_000;

    enum Workload {
        FIRST_ROW,
        ALL_ROWS,
        ALL_ROWS_REVERSED,
        MANY_PARTITIONS,
        BOUNDED_READ,
        OLD_VERSIONS,
        LATER_ROWS
    }

    @ParameterizedTest
    @EnumSource
    void readFitsASmallHeap(Workload workload, @TempDir Path directory) throws IOException, InterruptedException {
        Path rowDirectory = Files.createDirectory(directory.resolve("rows"));
        ChildJvm.assertSuccess(
                ChildJvm.createBuilder(ReadMemoryTest.class, workload.name(), rowDirectory.toString()),
                directory.resolve("log"));
    }

    static void main(String[] arguments) throws IOException {
        try (RowStoreFixture fixture = new RowStoreFixture(Path.of(arguments[1]))) {
            Workload workload = Workload.valueOf(arguments[0]);
            if (workload == Workload.OLD_VERSIONS || workload == Workload.LATER_ROWS) {
                readRowOfNewestFile(fixture, workload);
            } else {
                readPastDeletedRows(fixture, workload);
            }
        }
    }

    /** Each older file holds a version of that row, or a later row. */
    private static void readRowOfNewestFile(RowStoreFixture fixture, Workload workload) {
        int versionCount = DatabaseOptions.LEVEL0_FILES - 1;
        for (int version = 1; version <= versionCount; version++) {
            byte[] value = new byte[8 << 20];
            value[0] = (byte) version;
            int rowIndex = workload == Workload.LATER_ROWS ? versionCount - version : 0;
            fixture.getLoop().write(version, List.of(new Write.Put(createKey(0, rowIndex), value)));
            fixture.flushWrites();
        }
        Page page = fixture.readPage(createSpan(0, Workload.FIRST_ROW));
        assertThat(page.rows().getFirst().value()[0]).isEqualTo((byte) versionCount);
    }

    /** The write buffer deletes all rows of each partition but the last. */
    private static void readPastDeletedRows(RowStoreFixture fixture, Workload workload) {
        int tokenCount = workload == Workload.MANY_PARTITIONS ? 40 : 1;
        for (int index = 0; index < ROW_COUNT; index++) {
            fixture.getLoop()
                    .write(1, List.of(new Write.Put(createKey(index % tokenCount, index), new byte[VALUE_BYTES])));
            if (index % 500 == 499) {
                fixture.flushWrites();
            }
        }
        for (int index = 0; index < ROW_COUNT - tokenCount; index++) {
            fixture.getLoop().write(2, List.of(new Write.Delete(createKey(index % tokenCount, index))));
        }
        List<Span> spans = new ArrayList<>();
        for (int token = 0; token < tokenCount; token++) {
            spans.add(createSpan(token, workload));
        }

        List<Page> pages = new ArrayList<>();
        int maxBytes = workload == Workload.BOUNDED_READ ? 2 * VALUE_BYTES : PageSource.MAX_READ_BYTES;
        fixture.getLoop().read(spans, maxBytes, result -> pages.addAll(Objects.requireNonNull(result)));
        fixture.runTasks();

        fixture.runWriterUntilIdle();
        assertThat(fixture.getLoop().getBufferedBytes())
                .as("unflushed deletions")
                .isZero();
        assertThat(pages).hasSize(tokenCount);
        for (int token = 0; token < tokenCount; token++) {
            assertThat(pages.get(token).rows()).hasSize(1);
            assertThat(pages.get(token).rows().getFirst().key())
                    .isEqualTo(createKey(token, ROW_COUNT - tokenCount + token));
        }
    }

    private static Span createSpan(long token, Workload workload) {
        return new Span(
                Keys.getTokenStart(token),
                Keys.getTokenEnd(token),
                workload == Workload.ALL_ROWS_REVERSED,
                workload == Workload.FIRST_ROW ? 1 : Span.UNLIMITED,
                Span.UNLIMITED);
    }
}
