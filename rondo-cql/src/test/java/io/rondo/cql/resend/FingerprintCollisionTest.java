package io.rondo.cql.resend;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.protocol.internal.ProtocolConstants.ErrorCode;
import io.rondo.cql.driver.Driver;
import io.rondo.cql.driver.DriverFamily;
import io.rondo.cql.history.WriteIdentity;
import io.rondo.cql.testing.TestSession;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import org.junit.jupiter.api.Test;

/** The fingerprints of a {@link TestSession} depend on the timestamp alone, so that different writes can collide. */
final class FingerprintCollisionTest {
    private final TestSession session = new TestSession("CREATE TABLE wallets (player int PRIMARY KEY, coins int)");

    @Test
    void collidingWriteWithTheSameTimestampIsNotAcknowledged() {
        writeCoins(100, 10);

        session.setDriverTimestamp(10);
        session.assertError(ErrorCode.WRITE_TIMEOUT, createUpdate(250), "outcome of this write is unknown");
    }

    @Test
    void collidingWriteWithALaterTimestampIsStored() {
        ClientChannel channel = new ClientChannel(new Driver(DriverFamily.NODE_JS, "client", "host"));
        Long2LongMap timestampsByFingerprint = new Long2LongOpenHashMap();
        long firstTimestamp = 0;
        long secondTimestamp = 0;
        while (firstTimestamp == 0) {
            secondTimestamp += 1000;
            ContentHasher hasher = new ContentHasher(channel, false);
            hasher.addLong(secondTimestamp);
            firstTimestamp =
                    timestampsByFingerprint.put(WriteIdentity.toFingerprint(hasher.getHash()), secondTimestamp);
        }
        writeCoins(100, firstTimestamp);

        writeCoins(250, secondTimestamp);

        assertThat(session.run("SELECT coins FROM wallets")).containsExactly("250");
    }

    private void writeCoins(int coins, long timestamp) {
        session.setDriverTimestamp(timestamp);
        session.run(createUpdate(coins));
    }

    private static String createUpdate(int coins) {
        return "UPDATE wallets SET coins = " + coins + " WHERE player = 1";
    }
}
