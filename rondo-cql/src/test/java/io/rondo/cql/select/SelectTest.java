package io.rondo.cql.select;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.plan.Plan;
import io.rondo.cql.plan.Result;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SelectTest {
    private final TestSession session = new TestSession(
            "CREATE TABLE grid (id int, x int, y int, v int, s int STATIC, PRIMARY KEY (id, x, y)) WITH CLUSTERING ORDER BY (x ASC, y DESC)",
            "CREATE TABLE prices (id int, price decimal, PRIMARY KEY (id, price))");

    @BeforeEach
    void insertRows() {
        for (int index = 0; index < 18; index++) {
            session.run("INSERT INTO grid (id, x, y, v) VALUES (%d, %d, %d, %d)"
                    .formatted(index / 9, index / 3 % 3, index % 3, index));
        }
        session.run("UPDATE grid SET s = 7 WHERE id IN (1, 2)");
    }

    @Test
    void slicesFollowValueOrderForEachClusteringOrder() {
        assertThat(select("x, y", "id = 0 AND (x, y) > (0, 1) AND (x, y) <= (2, 0)"))
                .containsExactly("0, 2", "1, 2", "1, 1", "1, 0", "2, 0");
        assertThat(select("y", "id = 0 AND x = 1 AND y >= 1")).containsExactly("2", "1");
        assertThat(select("x, y", "id = 0 AND x IN (2, 0) AND y < 1 ORDER BY x DESC"))
                .containsExactly("2, 0", "0, 0");
        assertThat(select("x", "id = 0 AND x > 1 AND x < 1")).isEmpty();
    }

    @Test
    void partitionWithOnlyStaticCellsIsOneRow() {
        assertThat(select("id, x, s", "id = 2")).containsExactly("2, null, 7");
        assertThat(select("id, x, s", "id = 2 AND x = 0")).isEmpty();
        assertThat(session.runPaged("SELECT DISTINCT id, s FROM grid", 1))
                .containsExactlyInAnyOrder("0, null", "1, 7", "2, 7");
    }

    @Test
    void limitsAndOrderingSpanPartitions() {
        assertThat(select("v", "id IN (0, 1) PER PARTITION LIMIT 2 LIMIT 3")).containsExactly("2", "1", "11");
        assertThat(select("v", "id IN (0, 1) ORDER BY x DESC LIMIT 3")).containsExactly("6", "7", "8");
    }

    @Test
    void filtersNeedPermission() {
        session.assertInvalid("SELECT * FROM grid WHERE id = 0 AND y = 1", "ALLOW FILTERING");
        assertThat(select("v", "y = 1 AND s = 7 AND v > 10 ALLOW FILTERING")).containsExactly("13", "16");
    }

    @Test
    void aggregatesGroupByKeyPrefix() {
        assertThat(select("x, count(*), sum(v), min(v), avg(v)", "id = 0 GROUP BY x"))
                .containsExactly("0, 3, 3, 0, 1", "1, 3, 12, 3, 4", "2, 3, 21, 6, 7");
        assertThat(select("id, count(v), max(v)", "id = 9")).containsExactly("null, 0, null");
    }

    @Test
    void tokenRangesDivideTheTable() {
        List<String> rows = new ArrayList<>(select("id, v", "token(id) <= token(0)"));
        rows.addAll(select("id, v", "token(id) > token(0)"));
        assertThat(rows).hasSize(19).isEqualTo(session.run("SELECT id, v FROM grid"));
    }

    @Test
    void scanSkipsLargePartitionOfAnotherTable() {
        Plan insert = session.prepare("INSERT INTO prices (id, price) VALUES (1, ?)");
        IntStream.range(0, 20_000).forEach(index -> session.run(insert, Values.ofDecimal(BigDecimal.valueOf(index))));
        assertThat(session.run("SELECT count(*) FROM grid")).containsExactly("19");
        assertThat(session.run("SELECT DISTINCT id FROM prices")).containsExactly("1");
        assertThat(session.getDatabase().getReadCount()).isLessThan(80);
        assertThat(session.run("SELECT count(*) FROM prices")).containsExactly("20000");
    }

    @Test
    void decimalKeyKeepsItsScale() {
        session.run("INSERT INTO prices (id, price) VALUES (1, 10.0)");
        session.run("INSERT INTO prices (id, price) VALUES (1, 10.00)");
        assertThat(session.run("SELECT price FROM prices WHERE id = 1 AND price = 10"))
                .containsExactly("10.00");
    }

    @Test
    void refusesForeignOrDamagedPagingState() {
        Plan plan = session.prepare("SELECT * FROM grid WHERE id = ?");
        byte[] state = ((Result.Rows) session.execute(plan, 1, null, null, Values.ofInt(0))).pagingState();
        assertThatThrownBy(() -> session.execute(plan, 1, state, null, Values.ofInt(1)))
                .hasMessageContaining("paging state");
        for (int length = 0; length < state.length; length++) {
            byte[] truncated = Arrays.copyOf(state, length);
            assertThatThrownBy(() -> session.execute(plan, 1, truncated, null, Values.ofInt(0)))
                    .hasMessageContaining("paging state");
        }
    }

    @Test
    void describesMarkersForRouting() {
        Plan plan = session.prepare("SELECT v FROM grid WHERE x IN ? AND id = :player AND (y) > (?) LIMIT ?");
        assertThat(plan.getVariables())
                .extracting(variable -> variable.name() + " " + variable.type())
                .containsExactly("in(x) list<int>", "player int", "y int", "[limit] int");
        assertThat(plan.getPartitionKeyIndexes()).containsExactly(1);
    }

    private List<String> select(String selectors, String clauses) {
        return session.runPaged("SELECT " + selectors + " FROM grid WHERE " + clauses, 2);
    }

    @Test
    void equalDecimalsOfDifferentScalesAreDifferentPartitions() {
        session.define("CREATE TABLE offers (price decimal PRIMARY KEY, item int)");
        session.run("UPDATE offers SET item = 1 WHERE price = 1.0");
        session.run("UPDATE offers SET item = 2 WHERE price = 1.00");

        assertThat(session.run("SELECT count(*) FROM offers GROUP BY price")).containsExactly("1", "1");
        assertThat(session.runPaged("SELECT item FROM offers WHERE price IN (1.0, 1.00, 1.0)", 1))
                .containsExactly("1", "2");
        session.run("DELETE FROM offers WHERE price IN (1.0, 1.00)");
        assertThat(session.run("SELECT item FROM offers")).isEmpty();
    }

    @Test
    void constantsOfASelectorTakeTheTypeOfAWiderOperand() {
        session.define("CREATE TABLE packs (k int PRIMARY KEY, price decimal, size bigint)");
        session.run("INSERT INTO packs (k, price, size) VALUES (1, 10, 8589934592)");

        assertThat(session.run("SELECT price * (0.1 + 0.2), size / (65536 * 65536) FROM packs"))
                .containsExactly("3.0, 2");
    }
}
