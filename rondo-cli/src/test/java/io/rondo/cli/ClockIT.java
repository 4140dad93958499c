package io.rondo.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.QueryValidationException;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import io.rondo.cli.TestCluster.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wrong wall clocks expire nothing, and leave no trace once they are corrected. */
class ClockIT {
    private static final Duration THREE_DAYS = Duration.ofDays(3);
    private static final int DAILY_ROW = 1;
    private static final int SHORT_LIVED_ROW = 2;
    private static final int NEWER_DAILY_ROW = 3;

    private TestCluster cluster;

    @BeforeEach
    void createCluster(@TempDir Path directory) throws IOException {
        cluster = new TestCluster(directory);
    }

    @AfterEach
    void killCluster() throws IOException {
        cluster.close();
    }

    @Test
    void fastZoneExpiresNothingAfterFullStop() {
        startWithDailyRow(4);
        cluster.run("kill --all");
        cluster.run("skew --node 1 --ms " + THREE_DAYS.toMillis());
        cluster.run("skew --node 4 --ms " + THREE_DAYS.plusSeconds(1).toMillis());
        cluster.run("restart --node 1,2,4");
        try (CqlSession session = cluster.connect(2)) {
            assertThat(readRow(session, DAILY_ROW)).isNotNull();
            cluster.run("heal");
            assertWorksNormally(session, Duration.ZERO);
        }
    }

    @Test
    void twoFastZonesExpireNothing(@TempDir Path backupDirectory) {
        startWithDailyRow(3);
        try (CqlSession session = cluster.connect(3)) {
            cluster.run("skew --node 1,2 --ms " + Duration.ofDays(365).toMillis());
            Instant end = Instant.now().plusSeconds(45);
            await().atMost(TestCluster.TIMEOUT).until(() -> {
                assertThat(readRow(session, DAILY_ROW)).isNotNull();
                return Instant.now().isAfter(end);
            });
            cluster.run("heal");
            assertWorksNormally(session, Duration.ZERO);
        }
        CommandResult backup = runAdmin("backup", "--directory", backupDirectory.toString());
        assertThat(backup.exitCode()).as(backup.output()).isZero();
    }

    /** Nodes 1 to 3 cannot tell whether the other replica set has kept running, with a later time. */
    @Test
    void startsNoTtlAfterUncountedOutageUntilEveryRangeHasAMajority() {
        startWithDailyRow(6);
        try (CqlSession session = cluster.connect(1)) {
            session.execute("CREATE TABLE game.locks (id int PRIMARY KEY)");
        }
        cluster.run("kill --all");
        cluster.run("skew --all --ms " + THREE_DAYS.toMillis());
        cluster.run("restart --node 1,2,3");
        try (CqlSession session = cluster.connect(1)) {
            String insert = "INSERT INTO game.locks (id) VALUES (?) USING TTL ?";
            AtomicInteger id = new AtomicInteger();
            await().atMost(TestCluster.TIMEOUT)
                    .ignoreExceptionsInstanceOf(DriverException.class)
                    .untilAsserted(() -> session.execute(insert, id.incrementAndGet(), 0));
            assertThatThrownBy(() -> session.execute(insert, id.get(), 60))
                    .hasMessageContaining("until cluster time is settled");
            assertThat(runAdmin("status").output()).contains("writes with a TTL are refused");

            cluster.run("restart --node 4,5");

            await().atMost(TestCluster.TIMEOUT)
                    .ignoreExceptionsInstanceOf(DriverException.class)
                    .untilAsserted(() -> session.execute(insert, id.get(), 60));
        }
    }

    /** The nodes cannot distinguish this from three days without power. */
    @Test
    void stepAfterLongOutageCorrectsWriteTimesAndExpiresNothing() {
        startWithDailyRow(3);
        cluster.run("kill --all");
        cluster.run("skew --all --ms " + THREE_DAYS.toMillis());
        cluster.run("restart --all");
        try (CqlSession session = cluster.connect(3)) {
            assertWorksNormally(session, THREE_DAYS);
            assertThat(runAdmin("status").output()).containsPattern("Problem: cluster time is [23] d .* behind");
            CommandResult preview = runAdmin("step-clock");
            assertThat(preview.exitCode()).isNotZero();
            assertThat(preview.output()).contains("Nothing was changed");
            assertThat(readRow(session, DAILY_ROW)).isNotNull();

            execute(session, "INSERT INTO game.t (id) VALUES (?) USING TTL 86400", NEWER_DAILY_ROW);
            assertThat(runAdmin("step-clock", "--accept-expiry").exitCode()).isZero();

            assertWorksNormally(session, THREE_DAYS);
            assertThat(readRow(session, NEWER_DAILY_ROW)).isNotNull();
            assertThat(execute(session, "INSERT INTO game.t (id) VALUES (?) IF NOT EXISTS", NEWER_DAILY_ROW)
                            .wasApplied())
                    .isFalse();
            assertThat(runAdmin("status").output()).doesNotContain("Problem: cluster time");
        }
    }

    @Test
    void nowIgnoresTwoFastZonesAfterAFullStopWhileClusterTimeLags() throws IOException {
        cluster.startWithSkew(-Duration.ofHours(1).toMillis(), "");
        cluster.run("heal");
        awaitRightDateOnEveryNode();
        cluster.run("skew --node 1,2 --ms " + THREE_DAYS.toMillis());

        cluster.run("kill --all");
        cluster.run("restart --all");

        awaitRightDateOnEveryNode();
    }

    @Test
    void restartedSurvivorRecoversRanges() {
        startWithDailyRow(3);
        cluster.run("wipe --node 1,2");
        cluster.run("kill --node 3");
        cluster.run("restart --node 3");

        await().atMost(TestCluster.TIMEOUT).untilAsserted(() -> {
            CommandResult result = runAdmin("recover-range", "--lost-nodes", "1,2", "--accept-data-loss");
            assertThat(result.exitCode()).as(result.output()).isZero();
        });
        try (CqlSession session = cluster.connect(3)) {
            assertThat(readRow(session, DAILY_ROW)).isNotNull();
        }
    }

    private void awaitRightDateOnEveryNode() {
        SimpleStatement select = SimpleStatement.newInstance("SELECT currentTimestamp() FROM system.local");
        try (CqlSession session = cluster.connect(3)) {
            await().during(Duration.ofSeconds(3))
                    .atMost(TestCluster.TIMEOUT)
                    .ignoreExceptionsInstanceOf(DriverException.class)
                    .untilAsserted(() -> assertThat(
                                    session.getMetadata().getNodes().values())
                            .hasSize(3)
                            .map(node ->
                                    session.execute(select.setNode(node)).one().getInstant(0))
                            .allSatisfy(
                                    date -> assertThat(date).isCloseTo(Instant.now(), within(2, ChronoUnit.MINUTES))));
        }
    }

    private void startWithDailyRow(int nodeCount) {
        cluster.start("--nodes " + nodeCount);
        try (CqlSession session = cluster.connect(1)) {
            session.execute("CREATE KEYSPACE game WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}");
            session.execute("CREATE TABLE game.t (id int PRIMARY KEY)");
            execute(session, "INSERT INTO game.t (id) VALUES (?) USING TTL 86400", DAILY_ROW);
        }
    }

    /** {@code dateOffset} is the date of the nodes and the client minus that of this machine. */
    private static void assertWorksNormally(CqlSession session, Duration dateOffset) {
        assertThat(readRow(session, DAILY_ROW)).isNotNull();
        for (int id = 100; id < 200; id++) {
            long nowMillis = Instant.now().plus(dateOffset).toEpochMilli();
            execute(session, "INSERT INTO game.t (id) VALUES (?) USING REQUEST_ID ?", id, Uuids.startOf(nowMillis));
        }
        assertThat(execute(session, "SELECT currentTimestamp() FROM system.local")
                        .one()
                        .getInstant(0))
                .isCloseTo(Instant.now().plus(dateOffset), within(2, ChronoUnit.MINUTES));

        Instant start = Instant.now();
        execute(session, "INSERT INTO game.t (id) VALUES (?) USING TTL 2", SHORT_LIVED_ROW);
        await().atMost(TestCluster.TIMEOUT).until(() -> readRow(session, SHORT_LIVED_ROW) == null);
        assertThat(Duration.between(start, Instant.now())).isGreaterThan(Duration.ofMillis(1500));
    }

    private CommandResult runAdmin(String operation, String... options) {
        return TestCluster.runRondo(
                Stream.concat(Stream.of("admin", operation, "--host", cluster.getHost(3)), Stream.of(options))
                        .toArray(String[]::new));
    }

    private static Row readRow(CqlSession session, int id) {
        return execute(session, "SELECT id FROM game.t WHERE id = ?", id).one();
    }

    /** Repeats {@code statement} after timeouts, which cold nodes cause on a slow machine. */
    private static ResultSet execute(CqlSession session, String statement, Object... values) {
        return await().pollDelay(Duration.ZERO)
                .atMost(TestCluster.TIMEOUT)
                .ignoreExceptionsMatching(e -> e instanceof DriverException && !(e instanceof QueryValidationException))
                .until(() -> session.execute(statement, values), Objects::nonNull);
    }
}
