package io.rondo.workload.diorama;

import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rondo.workload.check.RowChecker;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.OperationType;
import java.nio.ByteBuffer;
import java.util.function.IntToLongFunction;

/**
 * Builds the checked operations for one connection. CAS changes only wallets and plain writes change only items,
 * because Cassandra does not order the two kinds against each other.
 */
final class DioramaOperations {

    private static final OperationType READ = OperationType.read("read");
    private static final OperationType SLICE = OperationType.read("slice");
    private static final OperationType WRITE = OperationType.write("write");
    private static final OperationType CAS = OperationType.conditionalWrite("cas");

    private final IntToLongFunction playerIds;
    private final WalletChecker wallets;
    private final RowChecker items;
    private final PreparedStatement selectWallet;
    private final PreparedStatement selectItem;
    private final PreparedStatement selectFirstSlice;
    private final PreparedStatement selectSlice;
    private final PreparedStatement updateItem;
    private final PreparedStatement updateWallet;

    DioramaOperations(
            Connection connection,
            DataOptions data,
            IntToLongFunction playerIds,
            WalletChecker wallets,
            RowChecker items) {
        this.playerIds = playerIds;
        this.wallets = wallets;
        this.items = items;
        selectWallet = connection.prepare(data, "SELECT version, payload FROM $keyspace.wallets WHERE player = ?");
        selectItem =
                connection.prepare(data, "SELECT item, payload FROM $keyspace.inventory WHERE player = ? AND item = ?");
        String slice = "SELECT item, payload FROM $keyspace.inventory WHERE player = ? AND item >= %s LIMIT "
                + Inventories.ITEMS_PER_PAGE;
        selectFirstSlice = connection.prepare(data, slice.formatted("0"));
        selectSlice = connection.prepare(data, slice.formatted("?"));
        updateItem =
                connection.prepare(data, "UPDATE $keyspace.inventory SET payload = ? WHERE player = ? AND item = ?");
        updateWallet = connection.prepare(
                data, "UPDATE $keyspace.wallets SET version = ?, payload = ? WHERE player = ? IF version = ?");
    }

    Operation readWallet(int player) {
        long floor = wallets.getFloor(player);
        return Operation.of(
                READ,
                selectWallet.bind(playerIds.applyAsLong(player)),
                response -> wallets.checkRead(player, floor, response.rows()));
    }

    Operation readItem(int player, int item) {
        RowChecker.PendingRead read = items.beginRead(player, item, 1, false);
        return Operation.of(
                READ,
                selectItem.bind(playerIds.applyAsLong(player), item),
                response -> read.checkRows(response.rows()));
    }

    Operation readSlice(int player, int firstItem) {
        RowChecker.PendingRead read = items.beginRead(player, firstItem, Inventories.ITEMS_PER_PAGE, false);
        long playerId = playerIds.applyAsLong(player);
        return Operation.of(
                SLICE,
                firstItem == 0 ? selectFirstSlice.bind(playerId) : selectSlice.bind(playerId, firstItem),
                response -> read.checkRows(response.rows()));
    }

    Operation writeItem(int player, int item) {
        RowChecker.PendingWrite write = items.beginWrite(player, item);
        return Operation.of(
                        WRITE,
                        updateItem.bind(write.encodePayload(), playerIds.applyAsLong(player), item),
                        _ -> write.acknowledge())
                .withErrorHandler(write::fail);
    }

    /** Returns a CAS from the latest version that this generator has seen. */
    Operation updateWallet(int player) {
        long expectedVersion = wallets.getFloor(player);
        ByteBuffer payload = wallets.encodeVersion(player, expectedVersion + 1);
        return Operation.of(
                CAS,
                updateWallet.bind(expectedVersion + 1, payload, playerIds.applyAsLong(player), expectedVersion),
                response -> wallets.checkCas(player, expectedVersion, response));
    }
}
