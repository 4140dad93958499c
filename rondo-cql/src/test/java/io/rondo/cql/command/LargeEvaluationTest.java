package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.ListType;
import io.rondo.cql.type.NativeType;
import io.rondo.protocol.bytes.ByteWriter;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that multiply stored rows. Allocated bytes stand for both the memory and the time that they take. */
final class LargeEvaluationTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final TestSession session =
            new TestSession("CREATE TABLE t (k int, c int, n int, b blob, l list<int>, s set<int>, "
                    + "m map<int, int>, f frozen<map<int, int>>, blobs list<blob>, d decimal, PRIMARY KEY (k, c))");

    @Test
    void copyOfACollectionToManyRowsStopsAtTheSizeLimit() {
        session.run(
                "INSERT INTO t (k, c, blobs) VALUES (0, 0, ?)",
                new ListType(NativeType.BLOB, false).pack(Collections.nCopies(1000, new byte[1000])));
        assertAllocatesBelow(
                100, () -> session.assertInvalid(formatTransaction("blobs = a.blobs", 1000), "written rows"));
        assertThat(session.getDatabase().getRowCount()).isEqualTo(1);
    }

    @Test
    void rowsAfterTheSizeLimitAreNotDecoded() {
        session.run("INSERT INTO t (k, c, l) VALUES (0, 0, ?)", packInts(65_535, 1));
        for (int key = 1; key <= 4; key++) {
            session.run("INSERT INTO t (k, c, b) VALUES (1, " + -key + ", ?)", new byte[4 << 20]);
        }
        session.run(formatTransaction("l = a.l", 40));
        assertAllocatesBelow(
                50,
                () -> session.assertInvalid(
                        "UPDATE t SET n = 1 WHERE k = 1 AND c IN (-4, -3, -2, -1, " + repeatText("#", 40, ", ") + ")",
                        "written rows"));
    }

    @Test
    void batchOnOneRowDecodesAndMeasuresItOnce() {
        session.run("INSERT INTO t (k, c, s, b) VALUES (0, 0, ?, ?)", packInts(20_000, 1), new byte[1 << 20]);
        String updates = repeatText("UPDATE t SET s = s + {-#} WHERE k = 0 AND c = 0", 1000, "; ");
        assertAllocatesBelow(100, () -> session.run("BEGIN BATCH " + updates + " APPLY BATCH"));
        assertThat(session.run("SELECT collection_count(s) FROM t")).containsExactly("20999");
    }

    @ParameterizedTest
    @ValueSource(strings = {"m[#] = #", "f[#] = #", "l[#] = #", "s CONTAINS #", "m CONTAINS KEY #", "f CONTAINS KEY #"})
    void conditionOnAnElementDoesNotCopyItsCollection(String condition) {
        byte[] elements = packInts(65_535, 1);
        byte[] entries = packInts(65_535, 2);
        session.run("INSERT INTO t (k, c, l, s, m, f) VALUES (0, 0, ?, ?, ?, ?)", elements, elements, entries, entries);
        String update = "UPDATE t SET n = 1 WHERE k = 0 AND c = 0 IF " + repeatText(condition, 500, " AND ");
        assertAllocatesBelow(100, () -> assertThat(session.run(update)).containsExactly("true"));
    }

    @ParameterizedTest
    @CsvSource({"l = l + a.l - a.l, 200", "s = s + a.s - a.s, 1000", "d = a.d * a.d / a.d * a.d / a.d, 8000"})
    void requestAboveTheStepLimitIsNotApplied(String assignment, int rowCount) {
        byte[] elements = packInts(65_535, 1);
        session.run("INSERT INTO t (k, c, l, s, d) VALUES (0, 0, ?, ?, 1." + "0".repeat(900) + ")", elements, elements);
        UUID id = session.createRequestId();
        assertThatThrownBy(() -> session.runWithPayload(formatTransaction(assignment, rowCount), id))
                .hasMessageContaining("limit of " + StepCounter.MAX_STEPS + " steps");
        assertThat(session.run("SELECT c FROM t WHERE k = 1")).isEmpty();
        assertThat(session.run("SELECT transaction_status(" + id + ") FROM t WHERE k = 1"))
                .containsExactly("'NOT_APPLIED'");
    }

    @ParameterizedTest
    @CsvSource({
        "list<blob>, 0, 89",
        "set<smallint>, 2, 44",
        "set<float>, 4, 33",
        "set<varint>, 3, 38",
        "set<decimal>, 7, 24",
        "set<uuid>, 16, 13"
    })
    void largestRowsOfSmallElementsAreWithinTheStepLimit(String type, int elementLength, int columnCount) {
        session.define(
                "CREATE TABLE wide (k int PRIMARY KEY, n int, " + repeatText("v# " + type, columnCount, ", ") + ")");
        List<byte[]> elements = IntStream.range(0, 65_535)
                .mapToObj(index -> Arrays.copyOfRange(
                        ByteBuffer.allocate(16).putInt(12, index).array(), 16 - elementLength, 16))
                .toList();
        session.run("INSERT INTO wide (k, v0) VALUES (0, ?)", new ListType(NativeType.BLOB, false).pack(elements));
        for (String assignment : List.of("v# = a.v0", "v# = v# - a.v0", "v# = v# + a.v0")) {
            session.run("BEGIN TRANSACTION LET a = (SELECT * FROM wide WHERE k = 0); UPDATE wide SET n = 1, "
                    + repeatText(assignment, columnCount, ", ") + " WHERE k = 1; COMMIT TRANSACTION");
            assertAllocatesBelow(
                    50,
                    () -> assertThat(session.run("SELECT n FROM wide WHERE k = 1"))
                            .containsExactly("1"));
        }
    }

    @Test
    void sizeErrorsDoNotRevealStoredSizes() {
        session.run("INSERT INTO t (k, c, l, b) VALUES (0, 0, [1, 2], ?)", new byte[4_000_000]);
        session.assertInvalid(
                formatTransaction("b = a.b", 5),
                "The size in bytes of the written rows is above the limit of 16777216");
        session.assertInvalid(
                "UPDATE t SET l = l + ? WHERE k = 0 AND c = 0",
                "The number of elements in a collection is above the limit of 65535",
                packInts(65_535, 1));
    }

    private static void assertAllocatesBelow(long maxMebibytes, Runnable request) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        request.run();
        assertThat((THREADS.getCurrentThreadAllocatedBytes() - startBytes) >> 20)
                .isLessThan(maxMebibytes);
    }

    private static String formatTransaction(String assignment, int rowCount) {
        return "BEGIN TRANSACTION LET a = (SELECT * FROM t WHERE k = 0 AND c = 0); UPDATE t SET " + assignment
                + " WHERE k = 1 AND c IN (" + repeatText("#", rowCount, ", ") + "); COMMIT TRANSACTION";
    }

    /** Each # becomes the index of the repetition. */
    private static String repeatText(String template, int count, String separator) {
        return IntStream.range(0, count)
                .mapToObj(index -> template.replace("#", Integer.toString(index)))
                .collect(Collectors.joining(separator));
    }

    /** A list or set of the ints below {@code count}, or with a {@code width} of 2 a map of each to itself. */
    private static byte[] packInts(int count, int width) {
        ByteWriter writer = new ByteWriter().writeInt(count);
        IntStream.range(0, count * width)
                .forEach(index -> writer.writeInt(Integer.BYTES).writeInt(index / width));
        return writer.toArray();
    }
}
