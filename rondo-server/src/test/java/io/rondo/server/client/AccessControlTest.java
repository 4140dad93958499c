package io.rondo.server.client;

import static io.rondo.server.client.NativeProtocolTest.assertError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.uuid.Uuids;
import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.ProtocolConstants.Opcode;
import com.datastax.oss.protocol.internal.request.AuthResponse;
import com.datastax.oss.protocol.internal.request.Batch;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Register;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import io.rondo.cql.Murmur3Partitioner;
import io.rondo.cql.type.Values;
import io.rondo.protocol.ring.FeatureLevel;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AccessControlTest {
    private static final String SELECT = "SELECT * FROM ks.t WHERE k = 1";
    private static final String INSERT = "INSERT INTO ks.t (k) VALUES (1)";

    private static TestCluster cluster;
    private static RawClient admin;
    private RawClient user;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster(2, TestCluster.DEFAULT_LIMITS, true);
        admin = RawClient.start(cluster.nodes.getFirst().address);
        assertError(logIn(admin, "cassandra", "cassandra"), ErrorCode.AUTH_ERROR, "incorrect");
        cluster.nodes.getLast().accessControl.setSuperuser("admin", "pässword").get();
        assertThat(logIn(admin, "admin", "pässword").opcode).isEqualTo(Opcode.AUTH_SUCCESS);
        run(
                admin,
                "CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'}",
                "CREATE TABLE ks.t (k int PRIMARY KEY, v int, l list<int>)");
        run(admin, "CREATE ROLE app WITH PASSWORD = 'secret' AND LOGIN = true");
    }

    @AfterAll
    static void stopCluster() throws Exception {
        admin.close();
        cluster.close();
    }

    @BeforeEach
    void connectUser() throws IOException {
        run(admin, "REVOKE ALL ON ks.t FROM app", "REVOKE ALL ON KEYSPACE ks FROM app", "DROP ROLE IF EXISTS team");
        user = RawClient.start(cluster.nodes.getFirst().address);
        logIn(user, "app", "secret");
    }

    @AfterEach
    void closeUser() throws IOException {
        cluster.featureLevel = FeatureLevel.LATEST;
        user.close();
    }

    @Test
    void returningAndConstraintsRevealNothingWithoutSelect() throws IOException {
        String returning = "UPDATE ks.t SET v = -7 WHERE k = 4711 RETURNING l";
        String alter = "ALTER TABLE ks.t ALTER v CHECK v != -7";
        run(
                admin,
                "CREATE TABLE ks.stock (k int PRIMARY KEY, units counter CHECK units >= 0)",
                "GRANT MODIFY, ALTER ON KEYSPACE ks TO app");
        run(user, "UPDATE ks.t SET v = -7 WHERE k = 4711");
        assertError(user.query(returning), ErrorCode.UNAUTHORIZED, "SELECT");
        assertError(user.query("UPDATE ks.stock SET units -= 1 WHERE k = 1"), ErrorCode.UNAUTHORIZED, "SELECT");
        assertError(user.query(alter), ErrorCode.INVALID, "A row, whose key needs SELECT permission, violates");

        run(admin, "GRANT SELECT ON KEYSPACE ks TO app");
        run(user, returning);
        assertError(user.query(alter), ErrorCode.INVALID, "The row with k = 4711 violates");
    }

    @Test
    void authKeyspaceIsListedForCqlshButNotReserved() throws IOException {
        String select = "SELECT keyspace_name FROM system_schema.keyspaces WHERE keyspace_name = 'system_auth'";
        assertThat(((Rows) user.query(select)).getData()).hasSize(1);

        run(admin, "CREATE KEYSPACE system_auth WITH replication = {'class': 'SimpleStrategy'}");
        assertThat(((Rows) user.query(select)).getData()).hasSize(1);
        run(admin, "DROP KEYSPACE system_auth");
    }

    @Test
    void resendAfterADroppedColumnNeedsTheGrantsOfItsFirstAttempt() throws IOException {
        String update = "UPDATE ks.t USING REQUEST_ID " + Uuids.timeBased() + " SET v = 1 WHERE k = 77 IF secret = 0";
        run(admin, "ALTER TABLE ks.t ADD secret int", "UPDATE ks.t SET secret = 5 WHERE k = 77", update);
        run(admin, "ALTER TABLE ks.t DROP secret", "GRANT MODIFY ON ks.t TO app");

        assertError(user.query(update), ErrorCode.INVALID, "Undefined column name secret");

        run(admin, "GRANT SELECT ON ks.t TO app");
        assertThat(((Rows) user.query(update)).getData().element().getLast().getInt())
                .isEqualTo(5);
    }

    @Test
    void indexNeedsAlterOnItsTableAndDuplicatesNeedSelect() throws IOException {
        String create = "CREATE UNIQUE INDEX by_v ON ks.indexed (v)";
        run(
                admin,
                "CREATE TABLE ks.indexed (k int PRIMARY KEY, v int)",
                "UPDATE ks.indexed SET v = 42 WHERE k IN (1, 2)");
        assertError(user.query(create), ErrorCode.UNAUTHORIZED, "ALTER");
        run(admin, "GRANT ALTER ON ks.indexed TO app");
        assertError(user.query(create), ErrorCode.INVALID, "whose values need SELECT permission");

        run(admin, "DELETE FROM ks.indexed WHERE k = 2", create, "REVOKE ALTER ON ks.indexed FROM app");
        assertError(user.query("DROP INDEX IF EXISTS ks.by_v"), ErrorCode.UNAUTHORIZED, "ALTER");
        run(admin, "DROP TABLE ks.indexed");
    }

    @Test
    void creatorHasItsGrantsAfterRepeatingAnInterruptedCreation() throws Exception {
        String create = "CREATE TABLE IF NOT EXISTS ks.interrupted (k int PRIMARY KEY)";
        run(admin, "GRANT CREATE ON KEYSPACE ks TO app");
        MemoryRegister roles = cluster.nodes.getFirst().rolesRegister;
        Callable<Message> resumption = pauseAfterSchemaWrite(user, create);
        roles.isAvailable = false;
        try {
            resumption.call();
        } finally {
            roles.isAvailable = true;
        }
        run(user, create);

        Message response = user.query("SELECT * FROM ks.interrupted WHERE k = 1");

        run(admin, "DROP TABLE ks.interrupted");
        assertThat(response).isInstanceOf(Rows.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausedSchemaChangeRevokesOnlyEarlierGrants(boolean isDropPaused) throws Exception {

        String create = "CREATE TABLE IF NOT EXISTS ks.paused (k int PRIMARY KEY)";
        String drop = "DROP TABLE ks.paused";
        if (isDropPaused) {
            run(admin, create, "GRANT MODIFY ON ks.paused TO app");
        }
        try (RawClient other = RawClient.start(cluster.nodes.getLast().address)) {
            logIn(other, "admin", "pässword");
            Callable<Message> resumption = pauseAfterSchemaWrite(admin, isDropPaused ? drop : create);
            run(other, create, "GRANT SELECT ON ks.paused TO app");

            assertThat(resumption.call().opcode).isEqualTo(Opcode.RESULT);

            run(user, "SELECT * FROM ks.paused WHERE k = 1");
            assertError(user.query("INSERT INTO ks.paused (k) VALUES (1)"), ErrorCode.UNAUTHORIZED, "MODIFY");
        } finally {
            run(admin, drop);
        }
    }

    @Test
    void pausedCreationGrantsNothingOnALaterTableOfItsName() throws Exception {
        assertError(readTableRecreatedDuringCreation(), ErrorCode.UNAUTHORIZED, "no SELECT permission");
    }

    @Test
    void pausedCreationGrantsNothingOnALaterTableDuringAnUpgrade() throws Exception {
        cluster.featureLevel = FeatureLevel.LEGACY;

        Message response = readTableRecreatedDuringCreation();

        assertThat(response).isNotInstanceOf(Rows.class);
    }

    private Message readTableRecreatedDuringCreation() throws Exception {
        String create = "CREATE TABLE ks.recreated (k int PRIMARY KEY)";
        String drop = "DROP TABLE ks.recreated";
        run(admin, "GRANT CREATE ON KEYSPACE ks TO app");
        try (RawClient other = RawClient.start(cluster.nodes.getLast().address)) {
            logIn(other, "admin", "pässword");
            Callable<Message> resumption = pauseAfterSchemaWrite(user, create);
            run(other, drop, create);
            resumption.call();
        }

        Message response = user.query("SELECT * FROM ks.recreated WHERE k = 1");
        run(admin, drop);
        return response;
    }

    @Test
    void creationRepeatsItsWriteAfterAConcurrentChangeOfRoles() throws Exception {
        run(admin, "GRANT CREATE ON KEYSPACE ks TO app");
        MemoryRegister schema = cluster.nodes.getFirst().schemaRegister;
        Callable<Message> resumption = pauseStatement(
                user,
                "CREATE TABLE ks.raced (k int PRIMARY KEY)",
                interceptor -> schema.writeInterceptor = interceptor);
        run(admin, "GRANT SELECT ON ks.t TO app");

        assertThat(resumption.call().opcode).isEqualTo(Opcode.RESULT);

        run(user, SELECT, "SELECT * FROM ks.raced WHERE k = 1", "DROP TABLE ks.raced");
    }

    /** Sends {@code statement} through the first node. The result resumes it, and returns its response. */
    private static Callable<Message> pauseAfterSchemaWrite(RawClient client, String statement) throws Exception {
        MemoryRegister schema = cluster.nodes.getFirst().schemaRegister;
        return pauseStatement(client, statement, interceptor -> schema.writeResultInterceptor = interceptor);
    }

    private static Callable<Message> pauseStatement(
            RawClient client, String statement, Consumer<Consumer<Runnable>> setInterceptor) throws Exception {
        CompletableFuture<Runnable> delivery = new CompletableFuture<>();
        setInterceptor.accept(delivery::complete);
        FutureTask<Message> response = new FutureTask<>(() -> client.query(statement));
        Thread.startVirtualThread(response);
        Runnable deliverResult = delivery.get();
        setInterceptor.accept(Runnable::run);
        return () -> {
            deliverResult.run();
            return response.get();
        };
    }

    @Test
    void servesNothingBeforeLogin() throws IOException {
        byte[] id = ((Prepared) admin.call(new Prepare(SELECT))).preparedQueryId;
        try (RawClient anonymous = RawClient.start(cluster.nodes.getFirst().address)) {
            assertError(logIn(anonymous, "app", "wrong"), ErrorCode.AUTH_ERROR, "incorrect");
            assertError(logIn(anonymous, "app", ""), ErrorCode.AUTH_ERROR, "incorrect");
            assertError(anonymous.call(new AuthResponse(null)), ErrorCode.AUTH_ERROR, "SASL PLAIN");
            assertError(
                    anonymous.query("SELECT * FROM system.local"), ErrorCode.PROTOCOL_ERROR, "Expected AUTH_RESPONSE");
            for (Message request : List.of(
                    new Prepare(SELECT),
                    new Execute(id, QueryOptions.DEFAULT),
                    new Register(List.of("SCHEMA_CHANGE")))) {
                assertError(anonymous.call(request), ErrorCode.PROTOCOL_ERROR, "Expected AUTH_RESPONSE");
            }
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                SELECT,
                INSERT,
                "BEGIN BATCH " + INSERT + " APPLY BATCH",
                "BEGIN TRANSACTION " + SELECT + "; COMMIT TRANSACTION",
                "TRUNCATE ks.t",
                "DROP TABLE ks.t",
                "ALTER TABLE ks.t ADD w int",
                "CREATE TYPE ks.u (a int)",
                "DROP KEYSPACE ks",
                "CREATE KEYSPACE k2 WITH replication = {'class': 'SimpleStrategy'}",
                "CREATE ROLE other",
                "DROP ROLE admin",
                "GRANT admin TO app",
                "ALTER ROLE app WITH SUPERUSER = true",
                "ALTER ROLE admin WITH PASSWORD = 'x'",
                "GRANT SELECT ON ks.t TO app",
                "LIST ALL OF admin"
            })
    void newRoleMayDoNothing(String statement) throws IOException {
        assertError(user.query(statement), ErrorCode.UNAUTHORIZED, "Role 'app'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT status FROM system.transactions WHERE id = '%d:%s'",
                "SELECT transaction_status(%2$s) FROM ks.t WHERE k = 1"
            })
    void statusQueryNeedsModify(String template) throws IOException {
        long token = Murmur3Partitioner.getToken(Values.ofInt(1));
        UUID id = Uuids.timeBased();
        assertError(user.query(template.formatted(token, id)), ErrorCode.UNAUTHORIZED, "no MODIFY");
        run(admin, "GRANT SELECT ON ks.t TO app");
        assertError(user.query(template.formatted(token, id)), ErrorCode.UNAUTHORIZED, "no MODIFY");
        run(admin, "DELETE FROM ks.t USING REQUEST_ID " + id + " WHERE k = 1");

        run(admin, "GRANT MODIFY ON ks.t TO app");
        assertThat(((Rows) user.query(template.formatted(token, id))).getData()).hasSize(1);
        assertError(
                user.query("SELECT transaction_status(" + id + ") FROM system.local WHERE key = 'local'"),
                ErrorCode.UNAUTHORIZED,
                "no MODIFY");
    }

    @Test
    void checksPreparedStatementsAndBatchesAtEachExecution() throws IOException {
        byte[] id = ((Prepared) admin.call(new Prepare(INSERT))).preparedQueryId;
        List<Message> requests = List.of(
                new Execute(id, QueryOptions.DEFAULT),
                new Batch((byte) 0, List.of(id), List.of(List.of()), 1, 8, 1, null, Integer.MIN_VALUE));
        for (Message request : requests) {
            run(admin, "GRANT MODIFY ON ks.t TO app");
            assertThat(user.call(request).opcode).isEqualTo(Opcode.RESULT);
            run(admin, "REVOKE MODIFY ON ks.t FROM app");
            assertError(user.call(request), ErrorCode.UNAUTHORIZED, "no MODIFY permission on <table ks.t>");
        }
    }

    @Test
    void conditionsNeedSelect() throws IOException {
        run(admin, "GRANT MODIFY ON KEYSPACE ks TO app");
        run(user, INSERT);
        assertError(user.query(INSERT + " IF NOT EXISTS"), ErrorCode.UNAUTHORIZED, "no SELECT permission");
    }

    @Test
    void inheritedGrantAppliesAtOnceOnAnotherNode() throws IOException {
        try (RawClient remote = RawClient.start(cluster.nodes.getLast().address)) {
            logIn(remote, "app", "secret");
            run(admin, "CREATE ROLE team", "GRANT SELECT ON ALL KEYSPACES TO team", "GRANT team TO app");
            run(remote, SELECT);
        }
        assertError(admin.query("GRANT app TO team"), ErrorCode.INVALID, "already a member");
    }

    @Test
    void grantsEndWithTheirTable() throws IOException {

        run(admin, "DROP TABLE IF EXISTS ks.own", "GRANT CREATE ON KEYSPACE ks TO app");
        run(user, "CREATE TABLE ks.own (k int PRIMARY KEY)", "SELECT * FROM ks.own", "DROP TABLE ks.own");
        run(admin, "CREATE TABLE ks.own (k int PRIMARY KEY)");
        assertError(user.query("SELECT * FROM ks.own"), ErrorCode.UNAUTHORIZED, "no SELECT permission");
    }

    @Test
    void connectionsOfADroppedRoleLoseAccess() throws IOException {
        run(admin, "CREATE USER temporary WITH PASSWORD 'one' SUPERUSER");
        try (RawClient old = RawClient.start(cluster.nodes.getFirst().address);
                RawClient fresh = RawClient.start(cluster.nodes.getFirst().address)) {
            logIn(old, "temporary", "one");
            run(old, SELECT);
            run(admin, "DROP ROLE temporary", "CREATE USER temporary WITH PASSWORD 'two' SUPERUSER");
            assertError(old.query(SELECT), ErrorCode.UNAUTHORIZED, "has been dropped");
            assertError(logIn(fresh, "temporary", "one"), ErrorCode.AUTH_ERROR, "incorrect");
        }
    }

    @Test
    void superuserCannotLockItselfOut() throws IOException {
        for (String statement :
                List.of("DROP ROLE admin", "ALTER ROLE admin WITH LOGIN = false", "ALTER USER admin NOSUPERUSER")) {
            assertError(admin.query(statement), ErrorCode.UNAUTHORIZED, "its own login or superuser status");
        }
    }

    @Test
    void javaDriverLogsIn() throws IOException {
        run(admin, "GRANT SELECT, MODIFY ON ks.t TO app");
        try (CqlSession session = cluster.createSessionBuilder()
                .withAuthCredentials("app", "secret")
                .build()) {
            session.execute(BatchStatement.newInstance(BatchType.LOGGED, SimpleStatement.newInstance(INSERT)));
            assertThat(session.execute("LIST SELECT ON ks.t").all())
                    .extracting(Row::getFormattedContents)
                    .containsExactly("[role:'app', username:'app', resource:'<table ks.t>', permission:'SELECT']");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "BEGIN BATCH USING REQUEST_ID now() UPDATE ks.t SET v = v + 5 WHERE k = 7; UPDATE ks.t SET v = v / 0 WHERE k = 7 APPLY BATCH",
                "BEGIN TRANSACTION USING REQUEST_ID now() UPDATE ks.t SET v += 2147483647 WHERE k = 7; COMMIT TRANSACTION",
                "UPDATE ks.t USING TTL -v SET l = [] WHERE k = 7",
                "UPDATE ks.t USING REQUEST_ID now() SET v = 1 / (coalesce(v, 0) - 1) WHERE k = 7",
                "BEGIN TRANSACTION USING REQUEST_ID now() LET a = (SELECT v FROM ks.t WHERE k = 7); IF a.v = 0 THEN ELSE UPDATE ks.t SET v = 1 / (a.v - 1) WHERE k = 7; END IF COMMIT TRANSACTION",
                "UPDATE ks.t SET l[3] = 1 WHERE k = 7",
                "DELETE l[3] FROM ks.t WHERE k = 7"
            })
    void writeWhoseErrorDependsOnStoredValuesNeedsSelect(String write) throws IOException {
        run(admin, "INSERT INTO ks.t (k, v, l) VALUES (7, 1, [1])", "GRANT MODIFY ON ks.t TO app");
        run(user, "UPDATE ks.t SET l = l + [2] WHERE k = 7");
        assertError(user.query(write), ErrorCode.UNAUTHORIZED, "SELECT");

        run(admin, "GRANT SELECT ON ks.t TO app");
        assertError(user.query(write), ErrorCode.INVALID, "");
    }

    @Test
    void readWithARequestIdNeedsModify() throws IOException {
        String transaction = "BEGIN TRANSACTION %s " + SELECT + "; COMMIT TRANSACTION";
        run(admin, "CREATE ROLE reader WITH PASSWORD = 'secret' AND LOGIN = true", "GRANT SELECT ON ks.t TO reader");
        try (RawClient reader = RawClient.start(cluster.nodes.getFirst().address)) {
            logIn(reader, "reader", "secret");
            run(reader, transaction.formatted(""));
            assertError(
                    reader.query(transaction.formatted("USING REQUEST_ID now()")), ErrorCode.UNAUTHORIZED, "MODIFY");
            assertError(reader.query(transaction.formatted(""), Uuids.timeBased()), ErrorCode.UNAUTHORIZED, "MODIFY");

            run(admin, "GRANT MODIFY ON ks.t TO reader");
            run(reader, transaction.formatted("USING REQUEST_ID now()"));
        } finally {
            run(admin, "DROP ROLE reader");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE ks.t", "DROP TABLE IF EXISTS ks.absent", "DROP ROLE IF EXISTS team"})
    void statementThatStoresNoOutcomeRefusesARequestId(String statement) throws IOException {
        assertError(admin.query(statement, Uuids.timeBased()), ErrorCode.INVALID, "request-id");
    }

    private static Message logIn(RawClient client, String role, String password) throws IOException {
        return client.call(new AuthResponse(UTF_8.encode("\0" + role + "\0" + password)));
    }

    private static void run(RawClient client, String... statements) throws IOException {
        for (String statement : statements) {
            Message response = client.query(statement);
            assertThat(response.opcode).as("%s: %s", statement, response).isEqualTo(Opcode.RESULT);
        }
    }
}
