package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.horizon.InheritedHorizon;
import io.rondo.cql.horizon.InheritedLoss;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.schema.SchemaCodec;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.cql.type.Values;
import io.rondo.protocol.ring.Ranges;
import io.rondo.testing.KnownBug;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class InheritedLossTest {
    private static final String INSERT = "INSERT INTO items (id) VALUES (1)";
    private static final String STATUS_QUERY = "SELECT transaction_status(?) FROM items WHERE id = 1";
    private static final long DAY_SECONDS = 86_400;

    private final TestSession session = new TestSession("CREATE TABLE items (id int PRIMARY KEY)");
    private final CheckedDatabase database = session.getDatabase();

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void lossDatedInTheFutureCoversOnlyIdsThatMayPrecedeTheRestore(int idAgeDays) {
        database.setCalendarOffsetSeconds(365 * DAY_SECONDS);
        UUID fastClockId = createCalendarId();
        long foundingMicros = database.getCalendarMicros();
        database.advanceSeconds(idAgeDays * DAY_SECONDS);
        InheritedLoss loss = new InheritedLoss(
                database.getCalendarMicros(), foundingMicros, new Ranges(2), BitSet.valueOf(new long[] {3}));
        database.setCalendarOffsetSeconds(0);
        UUID earlierId = createCalendarId();
        database.advanceSeconds(10);
        InheritedHorizon horizon =
                InheritedHorizon.NONE.withLosses(List.of(loss)).withRestoreMicros(database.getCalendarMicros());
        byte[] schema = new SchemaCodec().encode(Schema.EMPTY.toRestored(horizon, false));
        session.setInheritedHorizon(new SchemaCodec().decode(schema).inheritedHorizon());
        database.advanceSeconds(1);
        UUID laterId = createCalendarId();
        database.advanceSeconds(15);

        session.runWithPayload(INSERT, laterId);
        assertThat(queryStatus(laterId)).isEqualTo("'APPLIED'");
        assertThatThrownBy(() -> session.runWithPayload(INSERT, earlierId)).hasMessageContaining("outcome is unknown");

        database.advanceSeconds(2 * DAY_SECONDS);
        assertThat(queryStatus(createCalendarId())).isEqualTo("'ABORTED'");

        database.advanceSeconds((363 - idAgeDays) * DAY_SECONDS);
        assertThatThrownBy(() -> queryStatus(fastClockId)).hasMessageContaining("with data loss");
    }

    @Test
    void ownLossDatedInTheFutureDoesNotCoverLaterIds() {
        database.setCalendarOffsetSeconds(-365 * DAY_SECONDS);
        database.setLossMicros(database.getClusterMicros());
        database.advanceSeconds(2 * DAY_SECONDS);
        UUID id = createCalendarId();

        KnownBug.expectFailure(
                "W22", () -> assertThatCode(() -> queryStatus(id)).doesNotThrowAnyException());
    }

    private UUID createCalendarId() {
        return new UUID(((database.getCalendarMicros() / 1000) << 16) | 0x7000, Long.MIN_VALUE);
    }

    private String queryStatus(UUID id) {
        return session.run(STATUS_QUERY, Values.ofUuid(id)).getFirst();
    }
}
