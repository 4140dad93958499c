package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.testing.TestSession;
import org.junit.jupiter.api.Test;

class EmptyPageTest {
    private static final String SELECT =
            "SELECT k, c FROM t WHERE k IN (0, 1, 2, 3, 4, 5, 6, 7, 8, 9) AND tag = %d ALLOW FILTERING";

    private final TestSession session =
            new TestSession("CREATE TABLE t (k int, c int, tag int, body blob, PRIMARY KEY (k, c))");

    /** {@link TestSession#runPaged} refuses an empty page with a paging state. */
    @Test
    void snapshotWithoutAMatchYieldsNoPage() {
        for (int index = 0; index < 1000; index++) {
            int tag = index == 0 || index == 999 ? 1 : index == 900 ? 2 : 0;
            session.run(
                    "INSERT INTO t (k, c, tag, body) VALUES (%d, %d, %d, ?)".formatted(index / 100, index % 100, tag),
                    new byte[100_000]);
        }

        assertThat(session.runPaged(SELECT.formatted(1), 5000)).containsExactly("0, 0", "9, 99");
        assertThat(session.runPaged(SELECT.formatted(2), 5000)).containsExactly("9, 0");
        assertThat(session.runPaged(SELECT.formatted(3), 5000)).isEmpty();
    }
}
