package io.rondo.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaVisibilityTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "ALTER TABLE ks.t ADD gems int | {\"k\": 1, \"gems\": 5}",
                "ALTER TYPE ks.item ADD gems int | {\"k\": 1, \"weapon\": {\"gems\": 5}}"
            })
    void insertJsonKnowsANewNameOnEveryNode(String change, String json) throws Exception {
        try (TestCluster cluster = new TestCluster(2, TestCluster.DEFAULT_LIMITS);
                RawClient first = RawClient.start(cluster.nodes.getFirst().address);
                RawClient lagging = RawClient.start(cluster.nodes.getLast().address)) {
            cluster.spreadsSchema = false;
            first.createTestTable();
            first.query("CREATE TYPE ks.item (kind int)");
            lagging.query("ALTER TABLE ks.t ADD weapon frozen<item>");
            String insert = "INSERT INTO ks.t JSON '" + json + "'";
            assertThat(lagging.query(insert)).isNotInstanceOf(Result.class);
            first.query(change);

            assertThat(lagging.query(insert)).isInstanceOf(Result.class);
        }
    }

    @Test
    void describeKeyspacesListsSystemAuth() throws Exception {
        try (TestCluster cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
                RawClient client = RawClient.start(cluster.nodes.getFirst().address)) {
            List<String> names = ((Rows) client.query("DESCRIBE KEYSPACES"))
                    .getData().stream()
                            .map(row -> UTF_8.decode(row.getFirst()).toString())
                            .toList();

            assertThat(names).contains("system");
            assertThat(names).contains("system_auth");
        }
    }
}
