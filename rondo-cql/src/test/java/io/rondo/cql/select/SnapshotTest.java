package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.plan.Plan;
import io.rondo.cql.plan.Result;
import io.rondo.cql.testing.TestSession;
import org.junit.jupiter.api.Test;

class SnapshotTest {
    private static final byte[] MEGABYTE = new byte[1 << 20];

    private final TestSession session =
            new TestSession("CREATE TABLE t (k int, c int, n int, v blob, PRIMARY KEY (k, c))");

    @Test
    void aggregateAboveTheLimitOfASnapshotStatesTheLimit() {
        insertRows(1, 14);
        insertRows(2, 1);
        assertThat(session.run("SELECT count(*) FROM t WHERE k IN (1, 2)")).containsExactly("15");

        insertRows(2, 40);
        session.assertInvalid("SELECT count(*) FROM t WHERE k IN (1, 2)", "limit of 16777216 bytes");
        session.assertInvalid("SELECT c FROM t WHERE k IN (1, 2)", "limit of 16777216 bytes");
        assertThatThrownBy(() -> session.runPaged("SELECT count(*) FROM t WHERE k IN (1, 2)", 10))
                .hasMessageContaining("limit of 16777216 bytes");
    }

    @Test
    void pagesEndEarlyAtTheLimitOfASnapshot() {
        for (int key = 1; key <= 4; key++) {
            insertRows(key, 12);
        }

        assertThat(session.runPaged("SELECT k, c FROM t WHERE k IN (1, 2, 3, 4)", 100))
                .hasSize(48)
                .doesNotHaveDuplicates();
        assertThat(session.runPaged("SELECT k FROM t WHERE k IN (1, 2, 3, 4) AND n = 11 ALLOW FILTERING", 100))
                .containsExactly("1", "2", "3", "4");
        assertThat(session.runPaged("SELECT count(*) FROM t WHERE k IN (1, 2, 3, 4) GROUP BY k", 100))
                .containsExactly("12", "12", "12", "12");
    }

    @Test
    void filterThatMatchesNothingInASnapshotContinuesInTheNext() {
        insertRows(1, 20);
        Plan plan = session.prepare("SELECT c FROM t WHERE k IN (1, 2) AND n = 19 ALLOW FILTERING");

        Result.Rows page = (Result.Rows) session.execute(plan, 10, null, null);
        assertThat(page.rows().getRowCount()).isOne();
        assertThat(page.pagingState()).isNull();
    }

    @Test
    void largePagesAfterTheFirstTakeOneReadEach() {
        for (int index = 0; index < 95; index++) {
            session.run("INSERT INTO t (k, c, v) VALUES (1, %d, ?)".formatted(index), new byte[10_000]);
        }

        assertThat(session.runPaged("SELECT c FROM t WHERE k = 1", 10)).hasSize(95);
        assertThat(session.getDatabase().getReadCount()).isEqualTo(11);
    }

    private void insertRows(int key, int rowCount) {
        for (int index = 0; index < rowCount; index++) {
            session.run("INSERT INTO t (k, c, n, v) VALUES (%d, %d, %d, ?)".formatted(key, index, index), MEGABYTE);
        }
    }
}
