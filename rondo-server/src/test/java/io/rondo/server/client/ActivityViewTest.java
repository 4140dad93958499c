package io.rondo.server.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants;
import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import com.datastax.oss.protocol.internal.request.Query;
import com.datastax.oss.protocol.internal.response.result.Rows;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** What the tables of {@code system_views} and {@code system_traces} show, and to whom. */
class ActivityViewTest extends LoginTestBase {
    @Test
    void viewsNeedSelectPermission() throws IOException {
        RawClient monitor = createRole("monitor", "SELECT ON KEYSPACE system_views");
        RawClient player = createRole("player", "SELECT ON KEYSPACE ks");

        for (String view : List.of("clients", "queries", "statements")) {
            assertThat(readRows(monitor, "SELECT * FROM system_views." + view)).isNotEmpty();
            assertError(
                    player.query("SELECT * FROM system_views." + view), ErrorCode.UNAUTHORIZED, "no SELECT permission");
        }
        assertThat(readRows(monitor, "SELECT username FROM system_views.clients"))
                .containsExactlyInAnyOrder("monitor", "player");
    }

    @Test
    void statementsShowNoConstantOrComment() throws IOException {
        createRole("player");
        runStatement(
                admin,
                "CREATE TABLE ks.mixed (k int PRIMARY KEY, m map<text, blob>, f double, b boolean, u uuid, d duration)");
        for (String number : List.of("-1.5e3", "NaN")) {
            runStatement(
                    admin,
                    "INSERT INTO ks.mixed (k, m, f, b, u, d) /* secret */ VALUES (-7, {$$secret$$: 0xff}, %s, true,\n%s, 3h); -- secret"
                            .formatted(number, UUID.randomUUID()));
        }
        admin.query("SELECT 'secret");

        assertThat(readRows(admin, "SELECT JSON statement, calls, errors FROM system_views.statements"))
                .noneMatch(row -> row.contains("secret"))
                .anyMatch(row -> row.contains("CREATE ROLE player WITH PASSWORD = ? AND LOGIN = ?"))
                .anyMatch(row -> row.contains(
                        "(k, m, f, b, u, d) VALUES (?, {?: ?}, ?, ?, ?, ?)\", \"calls\": 2, \"errors\": 0"))
                .anyMatch(row -> row.contains("invalid statement") && row.contains("\"errors\": 1"));
    }

    @Test
    void roleSeesOnlyItsOwnTracesWithoutGrant() throws IOException {
        RawClient player = createRole("player");
        byte[] frame = RawClient.encode(1, new Query("SELECT * FROM system.local"));
        frame[1] |= ProtocolConstants.FrameFlag.TRACING;
        player.send(frame);
        String query = "SELECT request FROM system_traces.sessions WHERE session_id = " + player.receive().tracingId;

        assertThat(readRows(player, query)).hasSize(1);
        assertThat(readRows(createRole("other"), query)).isEmpty();
        assertThat(readRows(createRole("monitor", "SELECT ON KEYSPACE system_traces"), query))
                .hasSize(1);
    }

    /** The first column of each row, as text. */
    private static List<String> readRows(RawClient client, String query) throws IOException {
        return ((Rows) client.query(query))
                .getData().stream()
                        .map(row -> UTF_8.decode(row.getFirst()).toString())
                        .toList();
    }
}
