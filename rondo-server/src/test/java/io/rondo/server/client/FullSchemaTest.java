package io.rondo.server.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullSchemaTest {
    @Test
    void tableCanBeDroppedFromAFullSchema() throws Exception {
        try (TestCluster cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
                RawClient client = RawClient.start(cluster.nodes.getFirst().address)) {
            client.createTestTable();
            String droppedName = "t".repeat(48);
            client.query(formatCreateTable(droppedName, 500, ""));
            int tableCount = 0;
            for (int columnCount = 512; columnCount > 0; columnCount /= 2) {
                while (client.query(formatCreateTable("t" + tableCount, columnCount, "x".repeat(1000)))
                        instanceof SchemaChange) {
                    tableCount++;
                }
            }
            assertThat(client.query(formatCreateTable("last", 1, "x".repeat(1000)))
                            .toString())
                    .contains("would grow the metadata");

            assertThat(client.query("DROP TABLE ks." + droppedName)).isInstanceOf(SchemaChange.class);
        }
    }

    private static String formatCreateTable(String name, int columnCount, String columnSuffix) {
        return IntStream.range(0, columnCount)
                .mapToObj(index -> "c" + index + columnSuffix + " int")
                .collect(Collectors.joining(", ", "CREATE TABLE ks." + name + " (k int PRIMARY KEY, ", ")"));
    }
}
