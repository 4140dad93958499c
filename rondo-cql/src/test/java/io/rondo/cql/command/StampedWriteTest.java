package io.rondo.cql.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.plan.WriteStamp;
import io.rondo.cql.plan.WriteStamp.Renewal;
import io.rondo.cql.testing.TestSession;
import io.rondo.protocol.api.WriteOrigin;
import org.junit.jupiter.api.Test;

final class StampedWriteTest {
    @Test
    void lateCopyOfAFailedConditionDoesNotApplyAfterAnExpiry() {
        TestSession session = new TestSession("CREATE TABLE locks (k int PRIMARY KEY, owner int)");
        String acquisition = "INSERT INTO locks (k, owner) VALUES (1, 2) IF NOT EXISTS";
        session.run("INSERT INTO locks (k, owner) VALUES (1, 1) USING TTL 5");
        session.setWriteStamp(new WriteStamp(1, new WriteOrigin(1, 1, 1, 10), true, Renewal.RARE));
        assertThat(session.run(acquisition)).containsExactly("false, 1, 1");
        session.getDatabase().advanceSeconds(6);

        session.setWriteStamp(new WriteStamp(1, new WriteOrigin(1, 1, 2, 10), true, Renewal.RARE));
        session.assertError(ErrorCode.WRITE_TIMEOUT, acquisition, "has already run");

        assertThat(session.run("SELECT * FROM locks")).isEmpty();
    }

    @Test
    void lateCopyRevivesNoExpiredRow() {
        TestSession session = new TestSession("CREATE TABLE locks (k int PRIMARY KEY, owner int)");
        String insert = "INSERT INTO locks (k, owner) VALUES (1, 1) USING TTL 5";
        session.setWriteStamp(new WriteStamp(1, new WriteOrigin(1, 1, 1, 10), true, Renewal.RARE));
        session.run(insert);
        session.getDatabase().advanceSeconds(6);

        session.setWriteStamp(new WriteStamp(1, new WriteOrigin(1, 1, 2, 10), true, Renewal.RARE));
        session.assertError(ErrorCode.WRITE_TIMEOUT, insert, "has already run");

        assertThat(session.run("SELECT * FROM locks")).isEmpty();
    }
}
