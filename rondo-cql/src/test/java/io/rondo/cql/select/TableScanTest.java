package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.plan.Result;
import io.rondo.cql.system.MemoryExecution;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** X201: a visitor may keep what it sees of each row until the page ends. */
class TableScanTest {
    private final TestSession session =
            new TestSession("CREATE TABLE t (k int, c text, s text STATIC, u text STATIC, PRIMARY KEY (k, c))");
    private final List<Integer> keyLengths = new ArrayList<>();

    @Test
    void pageEndsAfterFourMebibytesOfKeys() {
        for (int index = 0; index < 100; index++) {
            session.run("INSERT INTO t (k, c) VALUES (%d, '%s')".formatted(index, "x".repeat(60_000)));
        }

        assertThat(scanFirstPage().pagingState()).isNotNull();
        assertThat(keyLengths).hasSize(70);
    }

    @Test
    void pageDoesNotEndBeforeItsFirstRow() {
        for (String column : List.of("s", "u")) {
            session.run("UPDATE t SET %s = '%s' WHERE k = 1".formatted(column, "x".repeat(3_000_000)));
        }
        session.run("INSERT INTO t (k, c) VALUES (1, 'a')");
        session.run("INSERT INTO t (k, c) VALUES (1, 'b')");

        assertThat(scanFirstPage().pagingState()).isNotNull();
        assertThat(keyLengths).hasSize(1);
    }

    private Result.Rows scanFirstPage() {
        CheckedDatabase database = session.getDatabase();
        List<Result> results = new ArrayList<>();
        new TableScan(session.getSchema().findTable("ks", "t"))
                .scanPage(
                        new MemoryExecution(
                                database, CheckedDatabase.RANGES, database, new byte[0][], null, results::add, _ -> {}),
                        row -> keyLengths.add(row.getKey().length));
        return (Result.Rows) results.getFirst();
    }
}
