package io.rondo.server.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.servererrors.InvalidQueryException;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Results that the Java driver gets as it does from Cassandra. */
class CassandraResultsTest {
    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        session = cluster.createSessionBuilder().build();
        session.execute("CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy', 'replication_factor': 3}");
        session.execute("CREATE TABLE ks.t (k int PRIMARY KEY, level smallint, big varint, slots list<int>, day date)");
    }

    @AfterAll
    static void stopCluster() throws InterruptedException {
        session.close();
        cluster.close();
    }

    @Test
    void termsHaveTheSameTypesAndNames() {
        session.execute("UPDATE ks.t SET level = 2 * 3 + 4, big = (varint)(int)4 WHERE k = 1");

        assertThat(readRows("SELECT level, big, count(1) FROM ks.t WHERE k = 1"))
                .containsExactly("[level:10, big:4, count:1]");
        assertThatThrownBy(() -> session.prepare("UPDATE ks.t SET day = to_date(?) WHERE k = 1"))
                .isInstanceOf(InvalidQueryException.class)
                .hasMessageContaining("ambiguous");
    }

    @Test
    void unsetListIndexDeletesNothing() {
        session.execute("INSERT INTO ks.t (k, slots) VALUES (2, [7])");

        session.execute(session.prepare("DELETE slots[?] FROM ks.t WHERE k = 2").bind());

        assertThat(readRows("SELECT slots FROM ks.t WHERE k = 2")).containsExactly("[slots:[7]]");
    }

    @Test
    void describedTypeNamesAreQuoted() {
        session.execute("CREATE TYPE ks.\"ItemStats\" (power int)");

        assertThat(session.execute("DESCRIBE TYPES"))
                .map(row -> row.getString("name"))
                .containsExactly("\"ItemStats\"");
    }

    @Test
    void systemTablesOfToolsExist() {
        assertThat(session.execute("SELECT * FROM system_schema.dropped_columns")
                        .getColumnDefinitions()
                        .contains("dropped_time"))
                .isTrue();
        assertThat(session.execute("SELECT * FROM system.size_estimates")
                        .getColumnDefinitions()
                        .contains("partitions_count"))
                .isTrue();
    }

    /** The differential test excuses most differences in this filter, because Cassandra also matches deleted elements. */
    @Test
    void staticCollectionFiltersByItsElements() {
        session.execute("CREATE TABLE ks.tagged (k int, c int, tags set<text> STATIC, PRIMARY KEY (k, c))");
        session.execute("INSERT INTO ks.tagged (k, c, tags) VALUES (1, 0, {'a', 'b'})");
        session.execute("INSERT INTO ks.tagged (k, c, tags) VALUES (2, 0, {'b'})");
        session.execute("INSERT INTO ks.tagged (k, c) VALUES (3, 0)");

        assertThat(readRows("SELECT k FROM ks.tagged WHERE tags CONTAINS 'a' ALLOW FILTERING"))
                .containsExactly("[k:1]");
    }

    private static List<String> readRows(String cql) {
        return session.execute(cql).map(row -> row.getFormattedContents()).all();
    }
}
