package io.rondo.workload.diorama;

import static io.rondo.workload.diorama.DioramaChecks.ITEMS_PER_PLAYER;
import static io.rondo.workload.diorama.DioramaChecks.WALLET_ROW;
import static io.rondo.workload.diorama.DioramaChecks.getItemRow;
import static io.rondo.workload.load.Payload.ROW_PAYLOAD_BYTES;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import io.rondo.workload.load.Connection;
import io.rondo.workload.load.DataOptions;
import io.rondo.workload.load.Operation;
import io.rondo.workload.load.OperationType;
import io.rondo.workload.load.Payload;
import java.nio.ByteBuffer;

/**
 * Builds the checked operations for one connection. CAS changes only wallets and plain writes change only items,
 * because Cassandra does not order the two kinds against each other.
 */
final class DioramaOperations {
    private static final OperationType READ = OperationType.read("read");
    private static final OperationType SLICE = OperationType.read("slice");
    private static final OperationType WRITE = OperationType.write("write");
    private static final OperationType CAS = OperationType.conditionalWrite("cas");

    private final long firstPlayer;
    private final DioramaChecks checks;
    private final PreparedStatement selectWallet;
    private final PreparedStatement selectItem;
    private final PreparedStatement selectSlice;
    private final PreparedStatement updateItem;
    private final PreparedStatement updateWallet;

    DioramaOperations(Connection connection, DataOptions data, DioramaChecks checks) {
        this.firstPlayer = data.firstPlayer();
        this.checks = checks;
        selectWallet =
                connection.prepare(data.qualify("SELECT version, payload FROM $keyspace.wallets WHERE player = ?"));
        selectItem = connection.prepare(
                data.qualify("SELECT item, payload FROM $keyspace.inventory WHERE player = ? AND item = ?"));
        selectSlice = connection.prepare(
                data.qualify("SELECT item, payload FROM $keyspace.inventory WHERE player = ? AND item >= 0 LIMIT "
                        + ITEMS_PER_PLAYER));
        updateItem = connection.prepare(
                data.qualify("UPDATE $keyspace.inventory SET payload = ? WHERE player = ? AND item = ?"));
        updateWallet = connection.prepare(
                data.qualify("UPDATE $keyspace.wallets SET version = ?, payload = ? WHERE player = ? IF version = ?"));
    }

    Operation readWallet(int player) {
        long floor = checks.wallets.getFloor(player);
        return Operation.of(
                READ,
                selectWallet.bind(firstPlayer + player),
                response -> checks.checkWallet(player, floor, response.rows()));
    }

    Operation readItem(int player, int item) {
        return readItems(READ, selectItem.bind(firstPlayer + player, item), player, item, 1);
    }

    Operation readSlice(int player) {
        return readItems(SLICE, selectSlice.bind(firstPlayer + player), player, 0, ITEMS_PER_PLAYER);
    }

    Operation writeItem(int player, int item) {
        int row = getItemRow(player, item);
        Payload payload = checks.items.beginWrite(row);
        ByteBuffer bytes = payload.encode(firstPlayer + player, item, ROW_PAYLOAD_BYTES);
        return Operation.of(
                        WRITE,
                        updateItem.bind(bytes, firstPlayer + player, item),
                        _ -> checks.items.acknowledgeWrite(row))
                .withErrorHandler(mayHaveApplied -> checks.items.failWrite(row, payload, mayHaveApplied));
    }

    /** Returns a CAS from the latest version that this generator has seen. */
    Operation updateWallet(int player) {
        long expectedVersion = checks.wallets.getFloor(player);
        ByteBuffer bytes = new Payload(checks.writerId, expectedVersion + 1)
                .encode(firstPlayer + player, WALLET_ROW, ROW_PAYLOAD_BYTES);
        return Operation.of(
                CAS,
                updateWallet.bind(expectedVersion + 1, bytes, firstPlayer + player, expectedVersion),
                response -> checks.checkCas(player, expectedVersion, response));
    }

    private Operation readItems(OperationType type, BoundStatement statement, int player, int firstItem, int count) {
        int[] floors = new int[count];
        for (int index = 0; index < count; index++) {
            floors[index] = checks.items.getFloor(getItemRow(player, firstItem + index));
        }
        return Operation.of(type, statement, response -> checks.checkItems(player, firstItem, floors, response.rows()));
    }
}
