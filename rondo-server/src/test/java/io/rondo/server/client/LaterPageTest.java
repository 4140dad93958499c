package io.rondo.server.client;

import static io.rondo.server.client.LoginTestBase.assertError;
import static io.rondo.server.client.LoginTestBase.runStatement;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.Message;
import com.datastax.oss.protocol.internal.ProtocolConstants.ConsistencyLevel;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.request.Startup;
import com.datastax.oss.protocol.internal.request.query.QueryOptions;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Events between two pages of a read. */
class LaterPageTest {
    private static final String SCAN = "SELECT c FROM ks.scores";

    private TestCluster cluster;
    private RawClient client;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new TestCluster(1, TestCluster.DEFAULT_LIMITS);
        client = new RawClient(cluster.nodes.getFirst().address);
        client.call(new Startup(Map.of("DRIVER_NAME", "DataStax Python Driver")));
        client.createTestTable();
        runStatement(client, "CREATE TABLE ks.scores (k int, c int, v int, PRIMARY KEY (k, c))");
        runStatement(client, "UPDATE ks.scores SET v = 0 WHERE k = 1 AND c IN (1, 2, 3)");
    }

    @AfterEach
    void stopCluster() throws Exception {
        client.close();
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {SCAN, SCAN + " WHERE k = 1"})
    void readContinuesAtItsKeyAfterATruncation(String query) throws IOException {
        ByteBuffer state = readFirstPage(query);

        runStatement(client, "TRUNCATE ks.scores");

        assertThat(((Rows) readPage(query, state)).getData()).isEmpty();
        runStatement(client, "UPDATE ks.scores SET v = 0 WHERE k = 1 AND c IN (2, 4)");
        assertThat(((Rows) readPage(query, state)).getData())
                .extracting(row -> row.getFirst().getInt())
                .containsExactly(4);
    }

    @Test
    void stateOfAnotherTableIsRefused() throws IOException {
        assertError(readPage("SELECT * FROM ks.t", readFirstPage(SCAN)), ErrorCode.INVALID, "paging state");
    }

    @Test
    void sheddingNodeRefusesALaterPageWithAnErrorThatPythonAlwaysRetries() throws IOException {
        ByteBuffer state = readFirstPage(SCAN);

        cluster.nodes.getFirst().impairment = "its disk is slow";

        assertError(readPage(SCAN, null), ErrorCode.UNAVAILABLE, "sheds its clients");
        assertError(readPage(SCAN, state), ErrorCode.IS_BOOTSTRAPPING, "sheds its clients");
    }

    private ByteBuffer readFirstPage(String query) throws IOException {
        return ((Rows) readPage(query, null)).getMetadata().pagingState;
    }

    private Message readPage(String query, @Nullable ByteBuffer state) throws IOException {
        return client.call(new Query(
                query,
                new QueryOptions(
                        ConsistencyLevel.ONE,
                        List.of(),
                        Map.of(),
                        false,
                        2,
                        state,
                        ConsistencyLevel.SERIAL,
                        QueryOptions.NO_DEFAULT_TIMESTAMP,
                        null,
                        QueryOptions.NO_NOW_IN_SECONDS)));
    }
}
