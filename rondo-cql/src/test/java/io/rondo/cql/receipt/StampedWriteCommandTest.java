package io.rondo.cql.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rondo.cql.history.Volatility;
import io.rondo.cql.metadata.WriteStamp;
import io.rondo.cql.receipt.StampedWriteCommand.EarlierResponse;
import io.rondo.cql.testing.CheckedDatabase;
import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.api.WriteOrigin;
import io.rondo.protocol.execution.EngineEvaluator;
import io.rondo.protocol.row.Keys;
import io.rondo.protocol.row.RowFilter;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class StampedWriteCommandTest {
    @Test
    void writeWithAComputedElementKeyExecutes() {
        TestSession session = new TestSession("CREATE TABLE t (k int PRIMARY KEY, m map<int, int>)");
        CheckedDatabase database = session.getDatabase();
        database.dropNextCommand();
        assertThatThrownBy(() -> session.run("UPDATE t SET m[k] = 1 WHERE k = 1"))
                .hasMessageContaining("timed out");
        long nowMicros = database.getClusterMicros();
        WriteStamp stamp =
                new WriteStamp(1, 1, new WriteOrigin(1, 1, 1, nowMicros), true, WriteStamp.Renewal.RARE, false);
        StampedWriteCommand command = StampedWriteCommand.create(
                database.getCommands().getLast(),
                stamp,
                new Volatility(false, false),
                false,
                EarlierResponse.UNCHECKED,
                null);

        NavigableMap<byte[], byte[]> rows = new TreeMap<>(Keys.ORDER);
        new EngineEvaluator().executeCommand(command, rows, RowFilter.NONE, nowMicros);
        assertThat(rows).as("the row and the receipt").hasSize(2);
    }
}
