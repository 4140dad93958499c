package io.rondo.workload.diorama;

import static io.rondo.workload.check.Payload.ROW_PAYLOAD_BYTES;

import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.workload.check.Payload;
import io.rondo.workload.check.VersionChecker;
import io.rondo.workload.check.Violations;
import io.rondo.workload.load.Response;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntToLongFunction;

/** Checks reads and CASes of wallets. Players are identified by their index. Thread-safe. */
final class WalletChecker {
    /** The row number in a wallet's payload, distinct from every item number. */
    private static final int WALLET_ROW = -1;

    private final IntToLongFunction playerIds;
    private final long writerId;
    private final VersionChecker versions;
    private final Violations violations;

    WalletChecker(IntToLongFunction playerIds, int playerCount, long writerId, Violations violations) {
        this.playerIds = playerIds;
        this.writerId = writerId;
        this.violations = violations;
        this.versions = new VersionChecker(playerCount, this::describeWallet, violations);
    }

    static ByteBuffer encodePayload(Payload payload, long playerId) {
        return payload.encode(playerId, WALLET_ROW, ROW_PAYLOAD_BYTES);
    }

    ByteBuffer encodeVersion(int player, long version) {
        return encodePayload(new Payload(writerId, version), playerIds.applyAsLong(player));
    }

    long getFloor(int player) {
        return versions.getFloor(player);
    }

    boolean isWritten(int player) {
        return versions.hasAppliedCas(player);
    }

    /** Checks rows of {@code version, payload}. */
    void checkRead(int player, long floor, List<Row> rows) {
        if (rows.size() != 1) {
            violations.add("Read of " + describeWallet(player) + " returned " + rows.size() + " rows, expected 1");
            return;
        }
        long version = rows.getFirst().getLong(0);
        Payload payload = Payload.decode(
                rows.getFirst().getBytesUnsafe(1), playerIds.applyAsLong(player), WALLET_ROW, ROW_PAYLOAD_BYTES);
        if (payload == null || payload.version() != version) {
            violations.add("The payload of " + describeWallet(player) + " was not written with version " + version);
            return;
        }
        versions.checkObservedVersion(player, floor, version);
        if (payload.writerId() != writerId) {
            versions.checkForeignVersion(player, version);
        }
    }

    void checkCas(int player, long expectedVersion, Response response) {
        if (response.applied()) {
            versions.checkAppliedCas(player, expectedVersion);
        } else if (response.hasRows()) {
            Long version = response.findConditionValue();
            if (version == null) {
                violations.add("CAS on " + describeWallet(player) + " found no row");
            } else {
                versions.checkRejectedCas(player, expectedVersion, version);
            }
        }
    }

    private String describeWallet(int player) {
        return "the wallet of player " + playerIds.applyAsLong(player);
    }
}
