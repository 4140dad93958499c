package io.rondo.cql.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.rondo.cql.StoredValue.Effect;
import io.rondo.cql.metadata.StatementGroupCommand.Responses;
import io.rondo.cql.metadata.StatementGroupCommand.Verdict;
import io.rondo.protocol.api.MapWorkspace;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.row.Keys;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class StatementGroupCommandTest {
    private final MapWorkspace workspace = new MapWorkspace(new TreeMap<>(Keys.ORDER));

    @Test
    void groupAboveTheVersionOfARecoveredRegisterExpires() {
        assertThat(checkChange(100, 10)).isEqualTo(Verdict.PERMITTED);

        assertThat(checkChange(5, 11)).isEqualTo(Verdict.UNCHECKED);
        assertThat(checkChange(5, 10 + WriteStamp.MAX_RESEND_DELAY_MICROS)).isEqualTo(Verdict.PERMITTED);
    }

    private Verdict checkChange(long version, long timestamp) {
        WriteStamp stamp =
                new WriteStamp(1, 1, new WriteOrigin(1, 1, 1, timestamp), true, WriteStamp.Renewal.ALWAYS, false);
        var command =
                new StatementGroupCommand(stamp, version, Effect.CHANGE, List.of(), Responses.POSSIBLY_LOST, false);
        return Verdict.values()[command.execute(workspace, timestamp)[0]];
    }
}
