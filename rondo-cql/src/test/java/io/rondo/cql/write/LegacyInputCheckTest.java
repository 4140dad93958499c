package io.rondo.cql.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LegacyInputCheckTest {
    private final TestSession session = new TestSession(
            "CREATE TYPE event (at timestamp)",
            "CREATE TABLE t (k int PRIMARY KEY, t time, d date, n bigint, v varint, e frozen<event>)");
    private final UUID id = session.createRequestId();

    @BeforeEach
    void startUpgrade() {
        session.setSupportsRelease06(false);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(k, t) VALUES (1, '9:05:00')",
                "JSON '{\"k\": 1, \"t\": \"9:05:00\"}'",
                "(k, t) VALUES (1, from_json('\"9:05:00\"'))",
                "(k, d) VALUES (1, '+12015-01-27')",
                "(k, n) VALUES (1, -(25))",
                "(k, v) VALUES (1, current_timestamp())"
            })
    void newInputWithARequestIdIsRefusedUntilEveryNodeIsUpgraded(String values) {
        assertRefusedUntilUpgrade("INSERT INTO t " + values);
    }

    @ParameterizedTest
    @ValueSource(strings = {"time_as_blob('9:05:00')", "(date) '+12015-01-27'", "varint_as_blob(current_timestamp())"})
    void newInputOfATypeThatTheTableLacksIsRefusedUntilEveryNodeIsUpgraded(String term) {
        session.define("CREATE TABLE blobs (k int PRIMARY KEY, b blob)");

        assertThatThrownBy(() -> session.runWithPayload("INSERT INTO blobs (k, b) VALUES (1, " + term + ")", id))
                .hasMessageContaining("An earlier release");
    }

    @Test
    void emptyTimestampInAFieldIsRefusedUntilEveryNodeIsUpgraded() {
        assertRefusedUntilUpgrade("INSERT INTO t (k, e) VALUES (1, ?)", Values.ofInt(0));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO t (k, t, d, n, v, e) VALUES (1, '09:05:00', '2015-01-27', -25, 2 + 3, (event) {at: 5})",
                "BEGIN BATCH UPDATE t SET n = 1 WHERE k = 1; UPDATE t SET n = n + 2 * 3 WHERE k = 1 APPLY BATCH",
                "BEGIN TRANSACTION LET r = (SELECT * FROM t WHERE k = 1); UPDATE t SET n = r.n, v = 1 WHERE k = 1; COMMIT TRANSACTION"
            })
    void inputOfEarlierReleasesIsAccepted(String statement) {
        session.runWithPayload(statement, id);

        assertThat(session.run("SELECT k FROM t")).containsExactly("1");
    }

    private void assertRefusedUntilUpgrade(String insert, byte[]... values) {
        assertThatThrownBy(() -> session.runWithPayload(insert, id, values)).hasMessageContaining("An earlier release");
        session.setSupportsRelease06(true);
        session.runWithPayload(insert, id, values);
        assertThat(session.run("SELECT k FROM t")).containsExactly("1");
    }
}
