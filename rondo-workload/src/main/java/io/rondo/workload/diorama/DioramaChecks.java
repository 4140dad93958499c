package io.rondo.workload.diorama;

import static io.rondo.workload.load.Payload.ROW_PAYLOAD_BYTES;

import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.workload.load.OverwriteChecker;
import io.rondo.workload.load.Payload;
import io.rondo.workload.load.Response;
import io.rondo.workload.load.VersionChecker;
import io.rondo.workload.load.Violations;
import java.util.List;
import java.util.Set;

/** Checks the responses of the diorama workload. Players are identified by their index. Thread-safe. */
final class DioramaChecks {
    static final int ITEMS_PER_PLAYER = 20;
    /** The row number in a wallet's payload, distinct from every item number. */
    static final int WALLET_ROW = -1;

    final long writerId;
    final VersionChecker wallets;
    final OverwriteChecker items;

    private final long firstPlayer;
    private final Violations violations;

    DioramaChecks(
            long firstPlayer, int playerCount, long writerId, Set<Long> finishedWriterIds, Violations violations) {
        this.firstPlayer = firstPlayer;
        this.writerId = writerId;
        this.violations = violations;
        this.wallets = new VersionChecker(playerCount, this::describeWallet, violations);
        this.items = new OverwriteChecker(
                playerCount * ITEMS_PER_PLAYER, writerId, finishedWriterIds, this::describeItem, violations);
    }

    static int getItemRow(int player, int item) {
        return player * ITEMS_PER_PLAYER + item;
    }

    /** Checks rows of {@code version, payload}. */
    void checkWallet(int player, long floor, List<Row> rows) {
        if (rows.size() != 1) {
            violations.add("Read of " + describeWallet(player) + " returned " + rows.size() + " rows, expected 1");
            return;
        }
        long version = rows.getFirst().getLong(0);
        Payload payload =
                Payload.decode(rows.getFirst().getBytesUnsafe(1), firstPlayer + player, WALLET_ROW, ROW_PAYLOAD_BYTES);
        if (payload == null || payload.version() != version) {
            violations.add("The payload of " + describeWallet(player) + " was not written with version " + version);
            return;
        }
        wallets.checkObservedVersion(player, floor, version);
        if (payload.writerId() != writerId) {
            wallets.checkForeignVersion(player, version);
        }
    }

    void checkCas(int player, long expectedVersion, Response response) {
        if (response.applied()) {
            wallets.checkAppliedCas(player, expectedVersion);
        } else if (!response.rows().isEmpty()) {
            Row row = response.rows().getFirst();
            if (row.size() < 2 || row.isNull(1)) {
                violations.add("CAS on " + describeWallet(player) + " found no row");
            } else {
                wallets.checkRejectedCas(player, expectedVersion, row.getLong(1));
            }
        }
    }

    /** Checks rows of {@code item, payload}, which must be the consecutive items from {@code firstItem}. */
    void checkItems(int player, int firstItem, int[] floors, List<Row> rows) {
        if (rows.size() != floors.length) {
            violations.add("Read from " + describeItem(getItemRow(player, firstItem)) + " returned " + rows.size()
                    + " rows, expected " + floors.length);
            return;
        }
        for (int index = 0; index < floors.length; index++) {
            int item = firstItem + index;
            int itemRow = getItemRow(player, item);
            Row row = rows.get(index);
            Payload payload = Payload.decode(row.getBytesUnsafe(1), firstPlayer + player, item, ROW_PAYLOAD_BYTES);
            if (row.getInt(0) != item) {
                violations.add("Expected " + describeItem(itemRow) + ", but got item " + row.getInt(0));
            } else if (payload == null) {
                violations.add("The payload of " + describeItem(itemRow) + " was not written for that row");
            } else {
                items.checkRead(itemRow, floors[index], payload);
            }
        }
    }

    private String describeWallet(int player) {
        return "the wallet of player " + (firstPlayer + player);
    }

    private String describeItem(int itemRow) {
        return "item " + itemRow % ITEMS_PER_PLAYER + " of player " + (firstPlayer + itemRow / ITEMS_PER_PLAYER);
    }
}
