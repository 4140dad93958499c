package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import io.rondo.cql.schema.Migration;
import io.rondo.server.migration.CassandraReader;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of {@code rondo migrate}. The source is another keyspace of the same node, because the build has no Cassandra. */
class MigrateIT {
    @Test
    void keyspaceIsUsableAtOnceAndEqualAfterwards(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 1 --replication-factor 1");
            String host = cluster.getHost(1);
            runCql(host, """
                    CREATE KEYSPACE old WITH replication = {'class': 'NetworkTopologyStrategy'};
                    CREATE TYPE old.stats (power int, name text);
                    CREATE TABLE old.items (player int, price decimal, title text STATIC, stats frozen<stats>, kind text,
                        PRIMARY KEY (player, price)) WITH CLUSTERING ORDER BY (price DESC);
                    CREATE INDEX ON old.items (kind);
                    CREATE TABLE old.logins (player int, day int, total counter, PRIMARY KEY ((player, day)));
                    CREATE TABLE old.checked (player int PRIMARY KEY, coins int CHECK coins > 0);
                    INSERT INTO old.items (player, price, stats, kind) VALUES (1, 1.50, {power: 3}, 'sword') USING TTL 5000;
                    INSERT INTO old.items (player, price) VALUES (1, 2);
                    UPDATE old.items SET title = 'king' WHERE player IN (1, 2);
                    UPDATE old.logins SET total += 7 WHERE player IN (1, 2, 3) AND day = 1;""");
            String options = " --source %s --host %1$s --source-keyspace old --keyspace game".formatted(host);

            assertThat(runMigrate("start --no-write-check" + options).err())
                    .contains("nothing was changed", "table checked");
            assertThat(runMigrate("start --skip checked --check" + options).err())
                    .contains("pass --no-write-check");
            assertThat(runMigrate("start --skip checked --no-write-check --check" + options)
                            .out())
                    .contains("can be migrated");
            assertThat(runCql(host, "DESCRIBE KEYSPACES")).doesNotContain("game");

            String start = "start --skip checked --no-write-check" + options;
            assertThat(runMigrate(start + " --rows-per-second 1 --consistency ALL")
                            .out())
                    .contains("takes requests on 2 tables", "items_kind_idx");
            assertThat(runCql(host, "SELECT * FROM game.items WHERE player = 1"))
                    .contains("1.50", "king", "sword");
            assertThat(runMigrate(start).err()).contains("nothing was changed", "pass --resume");
            assertThat(runMigrate(start.replace(" --source-keyspace old", "") + " --resume --rows-per-second 0")
                            .out())
                    .contains("takes requests on 2 tables");
            assertThat(runCql(host, "SELECT consistency FROM system_views.migrations"))
                    .contains("ALL")
                    .doesNotContain("QUORUM");
            assertThat(runMigrate("status --wait" + options).out()).contains("no longer reads the source");
            assertThat(runMigrate("compare --skip checked" + options).out()).contains("0 of 6 rows differ");
            assertThat(runMigrate(start).err()).contains("drop the keyspace in Rondo");

            runCql(host, """
                    UPDATE game.logins SET total += 1 WHERE player = 2 AND day = 1;
                    UPDATE game.items SET kind = 'sword' WHERE player = 1 AND price = 1.50;
                    DELETE FROM game.items WHERE player = 2""");
            TestCluster.CommandResult comparison = runMigrate("compare --skip checked" + options);
            assertThat(comparison.exitCode()).isNotZero();
            assertThat(comparison.out())
                    .contains(
                            "logins, player = 2 AND day = 1: total is 7 in Cassandra and 8 in Rondo",
                            "items, player = 1 AND price = 1.50: the TTL of kind is 49",
                            "items, player = 2: the row is only in Cassandra",
                            "3 of 6 rows differ");
            assertThat(runCql(host, "SELECT player FROM game.items WHERE kind = 'sword'"))
                    .contains("1");
        }
    }

    /** The check for writes asks only the nodes that have a connection. */
    @Test
    void sourceSessionReachesEveryDatacenter(@TempDir Path directory) throws IOException {
        try (TestCluster cluster = new TestCluster(directory)) {
            cluster.start("--nodes 3 --datacenters A,B,C");
            Migration.Source source = new Migration.Source(cluster.getHost(1), "");
            try (CqlSession session =
                    CassandraReader.createSessionBuilder(source).build()) {
                assertThat(session.getMetadata().getNodes().values())
                        .hasSize(3)
                        .allMatch(node -> node.getOpenConnections() > 0);
            }

            runCql(source.hosts(), """
                    CREATE KEYSPACE old WITH replication = {'class': 'NetworkTopologyStrategy'};
                    CREATE TABLE old.items (id int PRIMARY KEY)""");
            assertThat(runMigrate("start --no-write-check --source %s --host %1$s --source-keyspace old --keyspace game"
                                    .formatted(source.hosts()))
                            .out())
                    .contains("takes requests on 1 tables");
        }
    }

    private static String runCql(String host, String cql) {
        return TestCluster.runSuccessfully("shell", "--host", host, "-e", cql);
    }

    private static TestCluster.CommandResult runMigrate(String arguments) {
        return TestCluster.runRondo(("migrate " + arguments).split(" ", -1));
    }
}
