package io.rondo.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.internal.core.session.SessionWrapper;
import io.rondo.cli.TestCluster;
import io.rondo.cli.TestCluster.CommandResult;
import io.rondo.cql.syntax.CopyStatement;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** The schema changes, or a node pauses, while a command of the shell runs. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConcurrentChangesIT {
    @TempDir
    static Path directory;

    private static TestCluster cluster;
    private static CqlSession session;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = new TestCluster(directory.resolve("cluster"));
        cluster.start("--nodes 3");
        session = cluster.connect(1);
        session.execute("CREATE KEYSPACE shop WITH replication = {'class': 'NetworkTopologyStrategy'}");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        session.close();
        cluster.close();
    }

    @Test
    void printsEachPageUnderItsOwnColumns() {
        session.execute("CREATE TABLE shop.wallets (player int, slot int, coins int, PRIMARY KEY (player, slot))");
        session.execute("UPDATE shop.wallets SET coins = 100 WHERE player = 7 AND slot IN (1, 2, 3)");
        SimpleStatement select = SimpleStatement.newInstance("SELECT * FROM shop.wallets WHERE player = 7")
                .setPageSize(1);
        ResultSet tableResult = session.execute(select);
        ResultSet jsonResult = session.execute(select);

        session.execute("ALTER TABLE shop.wallets ADD bonus int");

        assertThat(formatResult(tableResult, false)).isEqualTo("""
                player  slot  coins
                7       1     100

                player  slot  bonus  coins
                7       2     null   100
                7       3     null   100

                (3 rows)
                """);
        assertThat(formatResult(jsonResult, true).lines()).hasSize(3).allMatch(line -> line.contains("\"coins\":100"));
    }

    @Test
    void exportsEachPageWithItsOwnTypes() throws IOException {
        session.execute("CREATE TYPE shop.price (coins int)");
        session.execute(
                "CREATE TABLE shop.offers (player int, slot int, price frozen<price>, PRIMARY KEY (player, slot))");
        session.execute("UPDATE shop.offers SET price = {coins: 100} WHERE player = 7 AND slot IN (1, 2)");
        class AlteringSession extends SessionWrapper implements CqlSession {
            AlteringSession() {
                super(session);
            }

            @Override
            public ResultSet execute(Statement<?> statement) {
                ResultSet result = session.execute(statement.setPageSize(1));
                if (result.getColumnDefinitions().contains("price") && !result.isFullyFetched()) {
                    session.execute("ALTER TYPE shop.price ADD gems int");
                    session.execute("UPDATE shop.offers SET price = {coins: 0, gems: 5} WHERE player = 7 AND slot = 2");
                }
                return result;
            }
        }
        Path file = directory.resolve("offers.csv");
        CopyStatement copy = CopyStatement.parse("COPY shop.offers (slot, price) TO '" + file + "'");
        session.setSchemaMetadataEnabled(true).toCompletableFuture().join();

        new CsvExport(new AlteringSession(), copy, new PrintWriter(new StringWriter())).run();

        assertThat(file).content().contains("{coins:100}", "{coins:0,gems:5}");
    }

    /** It runs last, since a resumed node can refuse requests. */
    @Test
    @Order(Integer.MAX_VALUE)
    void resumedNodeUndoesNoRowOfASuccessfulImport() throws IOException {
        int playerCount = 3000;
        session.execute("CREATE TABLE shop.balances (player int PRIMARY KEY, coins int)");
        Path file = Files.write(
                directory.resolve("balances.csv"),
                IntStream.range(0, 2 * playerCount)
                        .mapToObj(index -> index % playerCount + (index < playerCount ? ",100" : ",250"))
                        .toList());
        String[] arguments = {
            "shell", "--host", cluster.getHost(1), "-e", "COPY shop.balances FROM '" + file + "' WITH HEADER = false"
        };
        CompletableFuture<CommandResult> firstImport =
                CompletableFuture.supplyAsync(() -> TestCluster.runRondo(arguments));
        await().atMost(Duration.ofMinutes(2))
                .pollInterval(Duration.ofMillis(5))
                .until(() -> session.execute("SELECT * FROM shop.balances WHERE player = 0")
                                .one()
                        != null);

        cluster.run("pause --node 3");
        if (firstImport.join().exitCode() != 0) {
            assertThat(TestCluster.runRondo(arguments).exitCode()).isZero();
        }
        cluster.run("resume --node 3");

        String select = "SELECT min(coins) AS coins, count(*) FROM shop.balances";
        CommandResult result = await().atMost(Duration.ofMinutes(2))
                .pollDelay(Duration.ofSeconds(3))
                .until(
                        () -> TestCluster.runRondo("shell", "--host", cluster.getHost(3), "--json", "-e", select),
                        attempt -> attempt.exitCode() == 0);
        assertThat(result.out()).isEqualTo("{\"coins\":250,\"count\":" + playerCount + "}\n");
    }

    private static String formatResult(ResultSet result, boolean printsJson) {
        StringWriter output = new StringWriter();
        new ResultPrinter(new PrintWriter(output), printsJson).print(result, false);
        return output.toString();
    }
}
