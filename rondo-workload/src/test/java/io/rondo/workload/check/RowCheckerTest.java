package io.rondo.workload.check;

import static io.rondo.workload.check.TestRows.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.cql.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RowCheckerTest {
    private static final RowLayout LAYOUT = new RowLayout(100, 2, 3, Payload.ROW_PAYLOAD_BYTES);
    private static final Payload PRELOADED = new Payload(7, 0);

    private final Violations violations = new Violations();
    private final RowChecker checker = new RowChecker(LAYOUT, 1, Set.of(PRELOADED.writerId()), violations);

    @Test
    void acceptsSlicesInBothDirectionsAndAShortPage() {
        checker.beginRead(0, 0, 3, false).checkRows(createRows(0, 1, 2));
        checker.beginRead(0, 2, 3, true).checkRows(createRows(2, 1, 0));
        checker.beginRead(0, 0, 3, false).checkPage(createRows(0), false);

        assertThat(violations.getExamples()).isEmpty();
    }

    @Test
    void reportsAWrongCount() {
        checker.beginRead(0, 0, 3, false).checkRows(createRows(0, 1));
        checker.beginRead(0, 0, 1, false).checkPage(createRows(0, 1), false);

        assertThat(violations.getExamples()).hasSize(2).allMatch(text -> text.contains("returned 2 rows"));
    }

    @Test
    void reportsAWrongOrder() {
        checker.beginRead(0, 0, 3, false).checkRows(createRows(0, 2, 1));

        assertThat(violations.getExamples()).first().isEqualTo("Expected row 1 of partition 100, but got row 2");
    }

    @Test
    void reportsTheValueOfAnotherPartition() {
        checker.beginRead(1, 0, 1, false).checkRows(createRows(0));

        assertThat(violations.getCount()).isOne();
    }

    @Test
    void reportsAChangeOfAnyByte() {
        for (int offset = 0; offset < LAYOUT.payloadBytes(); offset++) {
            ByteBuffer bytes = LAYOUT.encodePayload(PRELOADED, 0, 0);
            bytes.put(offset, (byte) (bytes.get(offset) ^ 1));
            checker.beginRead(0, 0, 1, false).checkRows(List.of(createRow(0, bytes)));
        }

        assertThat(violations.getCount()).isEqualTo(LAYOUT.payloadBytes());
    }

    @Test
    void reportsALostWrite() {
        checker.beginWrite(0, 1).acknowledge();

        checker.beginRead(0, 0, 3, false).checkRows(createRows(0, 1, 2));

        assertThat(violations.getExamples()).singleElement().asString().startsWith("Stale read of row 1");
    }

    private static List<Row> createRows(int... rows) {
        return Arrays.stream(rows)
                .mapToObj(row -> createRow(row, LAYOUT.encodePayload(PRELOADED, 0, row)))
                .toList();
    }
}
