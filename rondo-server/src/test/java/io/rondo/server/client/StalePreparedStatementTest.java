package io.rondo.server.client;

import static io.rondo.server.client.NativeProtocolTest.assertError;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.request.Execute;
import com.datastax.oss.protocol.internal.request.Options;
import com.datastax.oss.protocol.internal.request.Prepare;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.Result;
import com.datastax.oss.protocol.internal.response.result.Prepared;
import com.datastax.oss.protocol.internal.response.result.Rows;
import com.datastax.oss.protocol.internal.response.result.SchemaChange;
import com.datastax.oss.protocol.internal.util.Bytes;
import io.rondo.protocol.ring.FeatureLevel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that hold the metadata of a statement from before a schema change. */
class StalePreparedStatementTest {
    private static final String SELECT = "SELECT * FROM ks.t WHERE k = 1";
    private static final String ONE_FIELD = "0x0000000400000005";
    private static final QueryOptions SKIP_METADATA =
            new QueryOptions(1, List.of(), Map.of(), true, -1, null, 8, 1, null, Integer.MIN_VALUE);

    private TestCluster cluster;
    private RawClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        client = connect();
        client.createTestTable();
    }

    @AfterEach
    void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @Test
    void eachConnectionThatSkipsMetadataIsUnpreparedUntilItPreparesAgain() throws IOException {
        Execute execute = prepareSelect(client);
        client.query("ALTER TABLE ks.t ADD a int");

        assertUnprepared(client, execute);
        assertUnprepared(client, execute);
        assertThat(client.call(new Execute(execute.queryId, QueryOptions.DEFAULT)))
                .isInstanceOf(Rows.class);
        assertThat(client.call(prepareSelect(client))).isInstanceOf(Rows.class);
        client.query("CREATE TABLE ks.unrelated (k int PRIMARY KEY)");
        try (RawClient other = connect()) {
            assertUnprepared(other, execute);
            assertThat(other.call(prepareSelect(other))).isInstanceOf(Rows.class);
        }
        assertThat(client.call(execute)).isInstanceOf(Rows.class);
        client.query("ALTER TABLE ks.t DROP a");
        assertUnprepared(client, execute);
    }

    @Test
    void requestInFlightDoesNotUseALaterPreparation() throws Exception {
        Execute execute = prepareSelect(client);
        CompletableFuture<Runnable> read = new CompletableFuture<>();
        cluster.interceptor = (operation, _) -> {
            if (!read.complete(operation)) {
                operation.run();
            }
        };
        client.send(RawClient.encode(2, execute));
        Runnable delayedRead = read.get(30, TimeUnit.SECONDS);
        client.query("ALTER TABLE ks.t ADD a int");
        prepareSelect(client);
        delayedRead.run();

        assertError(client.receive().message, ErrorCode.UNPREPARED, "prepare");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            bigint | double | false
            text | ascii | false
            list<bigint> | list<double> | false
            map<int, int> | set<int> | false
            tuple<int, int> | tuple<int> | false
            bigint | bigint | true
            ascii | text | true
            int | varint | true
            double | blob | true
            set<timeuuid> | set<uuid> | true
            tuple<int> | tuple<int, int> | true
            """)
    void droppedColumnReturnsOnlyWithACompatibleType(String oldType, String newType, boolean isCompatible)
            throws IOException {
        client.query("ALTER TABLE ks.t ADD c " + oldType);
        client.query("ALTER TABLE ks.t DROP c");
        client.query("TRUNCATE ks.t");

        var response = client.query("ALTER TABLE ks.t ADD c " + newType);

        if (isCompatible) {
            assertThat(response).isInstanceOf(SchemaChange.class);
        } else {
            assertError(response, ErrorCode.INVALID, "had type");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE ks.w; CREATE TABLE ks.w (k int, a double, b bigint, PRIMARY KEY (k, a, b))",
                "DROP KEYSPACE ks; CREATE KEYSPACE ks WITH replication = {'class': 'SimpleStrategy'};"
                        + "CREATE TABLE ks.w (k int, a double, b bigint, PRIMARY KEY (k, a, b))",
                "ALTER TABLE ks.w RENAME a TO b AND b TO a"
            })
    void valuesOfAnEarlierTypeAreNeverStored(String changes) throws IOException {
        client.query("CREATE TABLE ks.w (k int, a bigint, b double, PRIMARY KEY (k, a, b))");
        String text = "INSERT INTO ks.w (k, A, B) VALUES (1, ?, ?)";
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            PreparedStatement insert = session.prepare(text);
            PreparedStatement select = session.prepare("SELECT * FROM ks.w WHERE k = ?");
            for (String change : changes.split(";", -1)) {
                assertThat(client.query(change)).isInstanceOf(SchemaChange.class);
            }

            assertThatThrownBy(() -> session.execute(insert.bind(100L, 1.5))).hasMessageContaining("ID mismatch");
            assertThatThrownBy(
                            () -> session.execute(BatchStatement.newInstance(BatchType.LOGGED, insert.bind(100L, 1.5))))
                    .hasMessageContaining("has changed its type");
            assertThat(session.execute(select.bind(1))).isEmpty();
        }
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            session.execute(session.prepare(text).bind(1.5, 100L));
            assertThat(session.execute("SELECT a FROM ks.w").one().getDouble(0)).isEqualTo(1.5);
        }
    }

    @Test
    void valuesForAnEarlierFieldOfTheSameNameAreNeverStored() throws IOException {
        client.query("CREATE TYPE ks.stats (power bigint)");
        client.query("ALTER TABLE ks.t ADD s stats");
        try (CqlSession session = cluster.createSessionBuilder().build()) {
            PreparedStatement update = session.prepare("UPDATE ks.t SET s.power = ? WHERE k = 1");
            client.query("ALTER TYPE ks.stats RENAME power TO old_power");
            client.query("ALTER TYPE ks.stats ADD power double");

            assertThatThrownBy(() -> session.execute(update.bind(100L))).hasMessageContaining("ID mismatch");
            assertThat(session.execute(SELECT)).isEmpty();
        }
    }

    /** The statement is prepared under the last definition but one. */
    @ParameterizedTest
    @ValueSource(strings = {"a int; a float; a int", "a int; a float; a int; a float", "a int, b int; b int, a int"})
    void valuesOfAnEarlierTypeOfTheSameNameAreNeverStored(String definitions) throws IOException {
        Prepare insert = new Prepare("INSERT INTO ks.w (k, cost) VALUES (1, ?)");
        List<byte[]> ids = new ArrayList<>();
        for (String fields : definitions.split(";", -1)) {
            client.query("DROP TABLE IF EXISTS ks.w");
            client.query("DROP TYPE IF EXISTS ks.price");
            client.query("CREATE TYPE ks.price (" + fields + ")");
            client.query("CREATE TABLE ks.w (k int PRIMARY KEY, cost frozen<price>)");
            ids.add(((Prepared) client.call(insert)).preparedQueryId);
        }
        Execute outdated = createExecute(ids.get(ids.size() - 2), ONE_FIELD);

        assertError(client.call(outdated), ErrorCode.INVALID, "has changed its type");

        client.query("ALTER TYPE ks.price ADD added int");
        assertThat(((Prepared) client.call(insert)).preparedQueryId).isEqualTo(ids.getLast());
    }

    @Test
    void selectAllDescribesItsColumnsBecauseTheClientMayKnowANewerSchema() throws IOException {
        for (String selectors : List.of("*", "k, v")) {
            Prepared select = (Prepared) client.call(new Prepare("SELECT " + selectors + " FROM ks.t WHERE k = ?"));

            Rows rows = (Rows) client.call(createExecute(select.preparedQueryId, "0x00000001"));

            assertThat(rows.getMetadata().columnSpecs).hasSize(selectors.equals("*") ? 2 : 0);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Apache Cassandra Java Driver, true",
        "Apache Cassandra Node.js Driver, false",
        "DataStax Python Driver, false"
    })
    void writeIsUnpreparedAfterItsTypeGainsAField(String driverName, boolean mayOmitField) throws IOException {
        client.query("CREATE TYPE ks.item (kind int)");
        client.query("CREATE TABLE ks.w (k int PRIMARY KEY, items list<frozen<item>>)");
        Prepare update = new Prepare("UPDATE ks.w SET items = ? WHERE k = 1");
        try (RawClient driver = new RawClient(cluster.nodes.getFirst().address)) {
            driver.call(new Startup(Map.of("DRIVER_NAME", driverName)));
            byte[] id = ((Prepared) driver.call(update)).preparedQueryId;
            Execute withoutField = createExecute(id, "0x00000001" + "00000004" + "ffffffff");
            client.query("ALTER TYPE ks.item ADD gems int");

            assertUnprepared(driver, withoutField);
            driver.call(update);
            if (mayOmitField) {
                assertThat(driver.call(withoutField)).isInstanceOf(Result.class);
            } else {
                assertError(driver.call(withoutField), ErrorCode.INVALID, "has gained the field gems");
            }
            assertThat(driver.call(createExecute(id, "0x00000001" + "00000008" + "ffffffff".repeat(2))))
                    .isInstanceOf(Result.class);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"ALTER TABLE ks.w ADD level int", "ALTER TABLE ks.w DROP v", "ALTER TYPE ks.purse ADD gems int"})
    void writeStaysPreparedIfItsTypeIsUnchanged(String schemaChange) throws IOException {
        client.query("CREATE TYPE ks.item (kind int)");
        client.query("CREATE TYPE ks.purse (gold int)");
        client.query("CREATE TABLE ks.w (k int PRIMARY KEY, v int, item frozen<item>, purse frozen<purse>)");
        Prepared update = (Prepared) client.call(new Prepare("UPDATE ks.w SET item = ? WHERE k = 1"));

        assertThat(client.query(schemaChange)).isInstanceOf(Result.class);

        assertThat(client.call(createExecute(update.preparedQueryId, ONE_FIELD)))
                .isInstanceOf(Result.class);
    }

    @Test
    void writeIsUnpreparedAfterItsFormerTypeIsEvicted() throws IOException {
        client.query("CREATE TYPE ks.item (kind int)");
        client.query("CREATE TABLE ks.w (k int PRIMARY KEY, item frozen<item>)");
        Prepared update = (Prepared) client.call(new Prepare("UPDATE ks.w SET item = ? WHERE k = 1"));
        client.query("ALTER TYPE ks.item ADD gems int");
        evictFormerColumns();

        assertUnprepared(client, createExecute(update.preparedQueryId, ONE_FIELD));
    }

    @Test
    void nodeJsIsUnpreparedAlthoughItHasPreparedInTheBackground() throws IOException {
        client.query("CREATE TYPE ks.item (kind int)");
        client.query("CREATE TABLE ks.w (k int PRIMARY KEY, item frozen<item>)");
        client.query("ALTER TYPE ks.item ADD gems int");
        try (RawClient driver = new RawClient(cluster.nodes.getFirst().address)) {
            driver.call(new Startup(Map.of("DRIVER_NAME", "Apache Cassandra Node.js Driver")));
            Prepared update = (Prepared) driver.call(new Prepare("UPDATE ks.w SET item = ? WHERE k = 1"));

            assertUnprepared(driver, createExecute(update.preparedQueryId, ONE_FIELD));
        }
    }

    @Test
    void pythonWriteWithTheOldNameOfAFieldIsRefused() throws IOException {
        client.query("CREATE TYPE ks.purse (gold int)");
        client.query("CREATE TABLE ks.w (k int PRIMARY KEY, purse frozen<purse>)");
        Prepare update = new Prepare("UPDATE ks.w SET purse = ? WHERE k = 1");
        try (RawClient driver = new RawClient(cluster.nodes.getFirst().address)) {
            driver.call(new Startup(Map.of("DRIVER_NAME", "DataStax Python Driver")));
            Execute nullField = createExecute(((Prepared) driver.call(update)).preparedQueryId, "0xffffffff");
            client.query("ALTER TYPE ks.purse RENAME gold TO coins");
            assertError(driver.call(nullField), ErrorCode.INVALID, "has been renamed");
            Execute current = createExecute(((Prepared) driver.call(update)).preparedQueryId, "0xffffffff");
            evictFormerColumns();
            assertError(driver.call(nullField), ErrorCode.INVALID, "has been renamed");
            assertThat(driver.call(current)).isInstanceOf(Result.class);

            client.query("ALTER TYPE ks.purse RENAME coins TO gems");
            assertError(driver.call(current), ErrorCode.INVALID, "has been renamed");
        }
    }

    @ParameterizedTest
    @CsvSource({"Apache Cassandra Java Driver, true", "Apache Cassandra Node.js Driver, false"})
    void writeFromBeforeARenameIsAppliedIfItCannotHaveLostTheField(String driverName, boolean mayBindNull)
            throws IOException {
        client.query("CREATE TYPE ks.purse (gold int)");
        client.query("CREATE TABLE ks.w (k int PRIMARY KEY, purses list<frozen<purse>>)");
        Prepare update = new Prepare("UPDATE ks.w SET purses = ? WHERE k = 1");
        try (RawClient driver = new RawClient(cluster.nodes.getFirst().address)) {
            driver.call(new Startup(Map.of("DRIVER_NAME", driverName)));
            byte[] id = ((Prepared) driver.call(update)).preparedQueryId;
            Execute nullField = createExecute(id, "0x00000001" + "00000004" + "ffffffff");
            client.query("ALTER TYPE ks.purse RENAME gold TO coins");
            assertUnprepared(driver, nullField);
            driver.call(update);

            if (mayBindNull) {
                assertThat(driver.call(nullField)).isInstanceOf(Result.class);
            } else {
                assertError(driver.call(nullField), ErrorCode.INVALID, "Field coins of type purse is null");
            }
            assertThat(driver.call(createExecute(id, "0x00000001" + "00000008" + "0000000400000005")))
                    .isInstanceOf(Result.class);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ascii | text | 0x41
            bigint | varint | 0x0000000000000005
            list<frozen<tuple<int>>> | list<frozen<tuple<int, int>>> | 0x00000000
            """)
    void nodeJsWriteFromBeforeAWideningIsRefused(String oldType, String newType, String value) throws IOException {
        client.query("CREATE TABLE ks.w (k text PRIMARY KEY, c " + oldType + ")");
        Prepare update = new Prepare("UPDATE ks.w SET c = ? WHERE k = 'A'");
        try (RawClient driver = new RawClient(cluster.nodes.getFirst().address)) {
            driver.call(new Startup(Map.of("DRIVER_NAME", "Apache Cassandra Node.js Driver")));
            Execute outdated = createExecute(((Prepared) driver.call(update)).preparedQueryId, value);
            Prepared delete = (Prepared) driver.call(new Prepare("DELETE c FROM ks.w WHERE k = ?"));
            client.query("ALTER TABLE ks.w DROP c");
            client.query("ALTER TABLE ks.w ADD c " + newType);
            Execute current = createExecute(((Prepared) driver.call(update)).preparedQueryId, value);

            assertError(driver.call(outdated), ErrorCode.INVALID, "has changed its type");
            assertThat(driver.call(current)).isInstanceOf(Result.class);
            assertThat(driver.call(createExecute(delete.preparedQueryId, "0x41")))
                    .isInstanceOf(Result.class);
            assertThat(client.call(outdated)).isInstanceOf(Result.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void laggingNodeNeverPairsANewIdWithOldTypes(boolean isCached) throws IOException {
        Prepare insert = new Prepare("INSERT INTO ks.t (k, v) VALUES (1, ?)");
        try (RawClient lagging = RawClient.start(cluster.addNode().address)) {
            lagging.call(isCached ? insert : new Prepare(SELECT));
            cluster.spreadsSchema = false;
            client.query("DROP TABLE ks.t");
            client.query("CREATE TABLE ks.t (k int PRIMARY KEY, v int)");
            byte[] id = ((Prepared) client.call(insert)).preparedQueryId;
            Execute execute = createExecute(id, "0x00000005");

            if (!isCached) {
                assertUnprepared(lagging, execute);
                assertThat(((Prepared) lagging.call(insert)).preparedQueryId).isEqualTo(id);
            }
            assertThat(lagging.call(execute)).isInstanceOf(Result.class);
        }
    }

    @Test
    void idOfARevertedTypeIsRefusedAfterOnePreparation() throws IOException {
        Prepare insert = new Prepare("INSERT INTO ks.t (k, v) VALUES (1, ?)");
        client.query("DROP TABLE ks.t");
        client.query("CREATE TABLE ks.t (k int PRIMARY KEY, v ascii)");
        Execute outdated = createExecute(((Prepared) client.call(insert)).preparedQueryId, "0x41");
        client.query("DROP TABLE ks.t");
        client.createTestTable();

        assertUnprepared(client, outdated);
        client.call(insert);

        assertError(client.call(outdated), ErrorCode.INVALID, "has changed its type");
    }

    @Test
    void nodeJsIsUnpreparedAgainIfItKeepsOmittingAField() throws IOException {
        client.query("CREATE TYPE ks.item (kind int)");
        client.query("ALTER TABLE ks.t ADD item frozen<item>");
        client.query("ALTER TYPE ks.item ADD gems int");
        Prepare update = new Prepare("UPDATE ks.t SET item = ? WHERE k = 1");
        try (RawClient driver = new RawClient(cluster.nodes.getFirst().address)) {
            driver.call(new Startup(Map.of("DRIVER_NAME", "Apache Cassandra Node.js Driver")));
            Execute execute = createExecute(((Prepared) driver.call(update)).preparedQueryId, ONE_FIELD);
            assertUnprepared(driver, execute);
            driver.call(update);

            assertError(driver.call(execute), ErrorCode.INVALID, "has gained the field");
            assertUnprepared(driver, execute);
        }
    }

    @Test
    void alterTypeReportsItsTargetAndNotAnOuterType() throws IOException {
        client.query("CREATE TYPE ks.stats (power int)");
        client.query("CREATE TYPE ks.item (stats frozen<stats>)");

        assertThat(((SchemaChange) client.query("ALTER TYPE ks.stats ADD bonus int")).object)
                .isEqualTo("stats");
    }

    @Test
    void gocqlCannotUseTheIdOfRelease05ForASelectorThatHasChangedItsType() throws IOException {
        try (RawClient gocql = new RawClient(cluster.nodes.getFirst().address)) {
            gocql.call(new Startup(Map.of("DRIVER_NAME", "gocql")));
            byte[] id = ((Prepared)
                            gocql.call(new Prepare("SELECT CAST(k AS smallint) * (60 * 60) FROM ks.t WHERE k = ?")))
                    .preparedQueryId;

            assertUnprepared(gocql, createExecute(Arrays.copyOf(id, 16), "0x00000001"));
            assertThat(gocql.call(createExecute(id, "0x00000001"))).isInstanceOf(Rows.class);
        }
    }

    @Test
    void pythonWriteIsRefusedAfterItsTypeIsRecreatedWithOtherNames() throws IOException {
        Prepare update = new Prepare("UPDATE ks.t SET purse = ? WHERE k = 1");
        List<byte[]> ids = new ArrayList<>();
        try (RawClient driver = new RawClient(cluster.nodes.getFirst().address)) {
            driver.call(new Startup(Map.of("DRIVER_NAME", "DataStax Python Driver")));
            for (String name : List.of("gold", "coins")) {
                client.query("ALTER TABLE ks.t DROP IF EXISTS purse");
                client.query("DROP TYPE IF EXISTS ks.purse");
                client.query("CREATE TYPE ks.purse (" + name + " int)");
                client.query("ALTER TABLE ks.t ADD purse frozen<purse>");
                ids.add(((Prepared) driver.call(update)).preparedQueryId);
            }

            assertError(
                    driver.call(createExecute(ids.getFirst(), "0xffffffff")), ErrorCode.INVALID, "has been renamed");
        }
    }

    @Test
    void pythonWriteFromBeforeARenameDuringAnUpgradeIsRefused() throws IOException {
        cluster.featureLevel = FeatureLevel.LEGACY;
        client.query("CREATE TYPE ks.purse (gold int)");
        client.query("ALTER TABLE ks.t ADD purse frozen<purse>");
        Prepare update = new Prepare("UPDATE ks.t SET purse = ? WHERE k = 1");
        try (RawClient driver = new RawClient(cluster.nodes.getFirst().address)) {
            driver.call(new Startup(Map.of("DRIVER_NAME", "DataStax Python Driver")));
            byte[] id = ((Prepared) driver.call(update)).preparedQueryId;

            client.query("ALTER TYPE ks.purse RENAME gold TO coins");

            var response = driver.call(createExecute(id, "0xffffffff"));
            assertThat(response).isNotInstanceOf(Result.class);
        }
    }

    @Test
    void nodeJsWriteFromBeforeAWideningDuringAnUpgradeIsRefused() throws IOException {
        cluster.featureLevel = FeatureLevel.LEGACY;
        client.query("CREATE TABLE ks.w (k text PRIMARY KEY, c ascii)");
        try (RawClient driver = new RawClient(cluster.nodes.getFirst().address)) {
            driver.call(new Startup(Map.of("DRIVER_NAME", "Apache Cassandra Node.js Driver")));
            Prepared update = (Prepared) driver.call(new Prepare("UPDATE ks.w SET c = ? WHERE k = 'A'"));
            client.query("ALTER TABLE ks.w DROP c");
            assertThat(client.query("ALTER TABLE ks.w ADD c text")).isInstanceOf(Result.class);

            var response = driver.call(createExecute(update.preparedQueryId, "0x41"));

            assertThat(response).isNotInstanceOf(Result.class);
        }
    }

    @Test
    void gocqlIsUnpreparedEvenAfterItsConnectionHasPreparedAgain() throws IOException {
        try (RawClient gocql = new RawClient(cluster.nodes.getFirst().address)) {
            gocql.call(Options.INSTANCE);
            gocql.call(new Startup());
            for (String column : List.of("a", "b")) {
                Execute outdated = prepareSelect(gocql);
                client.query("ALTER TABLE ks.t ADD " + column + " int");

                assertThat(gocql.call(prepareSelect(gocql))).isInstanceOf(Rows.class);
                assertUnprepared(gocql, outdated);
            }
        }
    }

    @Test
    void valuesOfAForgottenTypeAreNeverStored() throws IOException {
        client.query("CREATE TABLE ks.w (k int PRIMARY KEY, a int)");
        Prepared insert = (Prepared) client.call(new Prepare("INSERT INTO ks.w (k, a) VALUES (1, ?)"));
        client.query("DROP TABLE ks.w");
        evictFormerColumns();
        client.query("CREATE TABLE ks.w (k int PRIMARY KEY, a float)");

        assertUnprepared(client, createExecute(insert.preparedQueryId, "0x00000005"));
    }

    @Test
    void evictionChangesNoIdOfARetypedColumn() throws IOException {
        Prepare insert = new Prepare("INSERT INTO ks.t (k, v) VALUES (1, ?)");
        client.query("DROP TABLE ks.t");
        client.query("CREATE TABLE ks.t (k int PRIMARY KEY, v float)");
        byte[] id = ((Prepared) client.call(insert)).preparedQueryId;

        evictFormerColumns();

        assertThat(((Prepared) client.call(insert)).preparedQueryId).isEqualTo(id);
    }

    @Test
    void forgottenTypesOfTheSameNameHaveDifferentIds() throws IOException {
        Prepare update = new Prepare("UPDATE ks.t SET cost = ? WHERE k = 1");
        List<String> ids = new ArrayList<>();
        for (String fieldType : List.of("int", "float", "date")) {
            client.query("CREATE TYPE ks.price (amount " + fieldType + ")");
            client.query("ALTER TABLE ks.t ADD cost frozen<price>");
            ids.add(Bytes.toHexString(((Prepared) client.call(update)).preparedQueryId));
            client.query("ALTER TABLE ks.t DROP cost");
            client.query("DROP TYPE ks.price");
            evictFormerColumns();
        }

        assertThat(ids).doesNotHaveDuplicates();
    }

    private void evictFormerColumns() throws IOException {
        String columns = IntStream.range(0, 400)
                .mapToObj(index -> "c".repeat(1000) + index + " int")
                .collect(Collectors.joining(", "));
        client.query("CREATE TABLE ks.wide (k int PRIMARY KEY, " + columns + ")");
        assertThat(client.query("DROP TABLE ks.wide")).isInstanceOf(SchemaChange.class);
    }

    private static Execute createExecute(byte[] id, String hexValue) {
        return new Execute(
                id,
                new QueryOptions(
                        1,
                        List.of(Bytes.fromHexString(hexValue)),
                        Map.of(),
                        true,
                        -1,
                        null,
                        8,
                        QueryOptions.NO_DEFAULT_TIMESTAMP,
                        null,
                        Integer.MIN_VALUE));
    }

    private RawClient connect() throws IOException {
        return RawClient.start(cluster.nodes.getFirst().address);
    }

    private static Execute prepareSelect(RawClient connection) throws IOException {
        return new Execute(((Prepared) connection.call(new Prepare(SELECT))).preparedQueryId, SKIP_METADATA);
    }

    private static void assertUnprepared(RawClient connection, Execute execute) throws IOException {
        assertError(connection.call(execute), ErrorCode.UNPREPARED, "prepare");
    }
}
