package io.rondo.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.uuid.Uuids;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A rename or a recreation can give the text of a request another token. */
class RenamedKeyResendTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | ALTER TABLE ks.w RENAME a TO x; ALTER TABLE ks.w RENAME b TO a; ALTER TABLE ks.w RENAME x TO b
            0 | DROP TABLE ks.w; CREATE TABLE ks.w (x bigint, b int, PRIMARY KEY (x, b)); ALTER TABLE ks.w RENAME x TO a
            """)
    void resendAppliesNothing(int expectedRowCount, String changes) throws Exception {
        assertThat(countRowsAfterResend(
                        "CREATE TABLE ks.w (a int, b int, PRIMARY KEY (a, b))", "(a, b) VALUES (1, 2)", changes))
                .isEqualTo(expectedRowCount);
    }

    @Test
    void resendAfterSeveralRecreationsAppliesNothing() throws Exception {
        assertThat(countRowsAfterRecreations()).isZero();
    }

    private static int countRowsAfterRecreations() throws Exception {
        String recreate = "DROP TABLE IF EXISTS ks.w; CREATE TABLE ks.w (a int, b int, v int, PRIMARY KEY (%s))";
        return countRowsAfterResend(
                recreate.formatted("a, v") + ";" + recreate.formatted("(b, a)"),
                "(a, b, v) VALUES (1, 2, 3)",
                recreate.formatted("b") + ";" + recreate.formatted("a, b"));
    }

    private static int countRowsAfterResend(String definitions, String values, String changes) throws Exception {
        try (TestCluster cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
                RawClient client = RawClient.start(cluster.nodes.getFirst().address)) {
            client.createTestTable();
            UUID id = Uuids.timeBased();
            for (String script : List.of(definitions, changes)) {
                for (String statement : script.split(";", -1)) {
                    assertThat(client.query(statement)).isInstanceOf(Result.class);
                }
                assertThat(client.query("INSERT INTO ks.w " + values, id)).isInstanceOf(Result.class);
            }
            return ((Rows) client.query("SELECT * FROM ks.w")).getData().size();
        }
    }
}
