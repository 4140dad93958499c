package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.rondo.cql.command.ReadCommand;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.row.Limits;
import io.rondo.cql.row.Partition;
import io.rondo.cql.row.Slice;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.MapWorkspace;
import io.rondo.protocol.api.ReadResult;
import io.rondo.protocol.bytes.ByteReader;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.Span;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LargeKeysTest {
    private static final String KEY_LIMIT_MESSAGE = "size in bytes of the keys that the request names";

    private final TestSession session =
            new TestSession("CREATE TABLE t (k int, a blob, b int, c int, PRIMARY KEY (k, a, b, c))");

    @ParameterizedTest
    @CsvSource({"200, 40, ''", "1000, 8, AND c = 1", "1, 8000, ''", "1, 8000, AND c > 1"})
    void selectWhoseKeysCannotBeEncodedIsRefusedBeforeItReads(
            int partitionCount, int prefixCount, String lastRelation) {
        String select = "SELECT c FROM t WHERE k IN %s AND a = ? AND b IN %s %s"
                .formatted(formatRange(partitionCount), formatRange(prefixCount), lastRelation);

        session.assertInvalid(select, KEY_LIMIT_MESSAGE, new byte[5000]);

        assertThat(session.getDatabase().getReadCount()).isZero();
        assertThat(session.run(select, new byte[400])).isEmpty();
    }

    @Test
    void committedReadOfTheLargestRowsDoesNotThrow() {
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        Partition partition = Partition.create(1, Values.ofInt(1));
        int length = Limits.MAX_REQUEST_BYTES - 100;
        rows.put(partition.getKey(new byte[] {0}), new byte[length]);
        for (int index = 0; index < 128; index++) {
            byte[] key = partition.getKey(new byte[] {1, (byte) index});
            rows.put(key, new byte[length / 128 - key.length]);
        }
        rows.put(partition.getKey(Arrays.copyOf(new byte[] {1, -1}, length)), new byte[Limits.MAX_REQUEST_BYTES]);
        ReadCommand command = new ReadCommand(List.of(
                partition.getSpan(Slice.STATIC_ROW),
                PartitionSpans.limit(
                        partition.getSpan(Slice.ALL_ROWS), false, Span.UNLIMITED, Limits.MAX_REQUEST_BYTES)));

        ReadResult result = ReadCommand.readResult(new ByteReader(command.execute(new MapWorkspace(rows), 1)));

        assertThat(result.pages().getLast().rows().size()).isEqualTo(129);
    }

    @Test
    void writeEvaluatesADecimalInListOnceForAllItsRows() {
        session.define("CREATE TABLE offers (k int, price decimal, stock int, PRIMARY KEY (k, price))");
        Plan update = session.prepare("UPDATE offers SET stock = 0 WHERE k IN (1, 2) AND price IN " + formatRange(300));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        session.run(update);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(50_000_000);
        assertThat(session.run("SELECT count(*) FROM offers")).containsExactly("600");
    }

    @Test
    void eachRowOfAnInListKeepsTheScaleOfItsDecimal() {
        session.define(
                "CREATE TABLE offers (k int, price decimal, size int, id timeuuid, stock int, PRIMARY KEY (k, price, size, id)) WITH CLUSTERING ORDER BY (price DESC, size ASC, id ASC)");

        session.run(
                "UPDATE offers SET stock = 0 WHERE k = 1 AND (price, size) IN ((1.0, 1), (1.00, 2), (2.50, 1)) AND id = now()");

        assertThat(session.run("SELECT price, size FROM offers")).containsExactly("2.50, 1", "1.0, 1", "1.00, 2");
    }

    private static String formatRange(int count) {
        return IntStream.range(0, count).mapToObj(Integer::toString).collect(Collectors.joining(",", "(", ")"));
    }
}
