package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Model;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Payments that append to the ledgers of both wallets, under keys that they compute from stored values. A condition or only a {@code CHECK}
 * constraint keeps the payer's balance from becoming negative. Each ledger must have no gap, and must end with its wallet's balance.
 */
final class LedgerWorkload implements Workload {
    private static final String TABLE = "purses";
    private static final int WALLET_COUNT = 6;
    private static final long INITIAL_COINS = 100;

    private static final String LET_WALLETS = """
            BEGIN TRANSACTION
              LET payer = (SELECT coins, sequence FROM $.purses WHERE id = :payer);
              LET payee = (SELECT coins, sequence FROM $.purses WHERE id = :payee);
            """;
    private static final String WRITE_PAYMENT = """
              UPDATE $.purses SET coins -= :amount, sequence += 1 WHERE id = :payer;
              UPDATE $.purses SET coins = coalesce(coins, 0) + :amount, sequence += 1 WHERE id = :payee;
              INSERT INTO $.ledger (id, sequence, difference, balance) VALUES (:payer, payer.sequence + 1, 0 - :amount, payer.coins - :amount);
              INSERT INTO $.ledger (id, sequence, difference, balance) VALUES (:payee, payee.sequence + 1, :amount, payee.coins + :amount);
            """;

    private final Keyspace keyspace;
    private final PreparedStatement createWallet;
    private final List<PreparedStatement> payments;
    private final PreparedStatement selectLastEntry;
    private final PreparedStatement selectLedger;
    private final List<Long> wallets;

    LedgerWorkload(Keyspace keyspace) {
        this.keyspace = keyspace;
        keyspace.createTable(TABLE, "coins bigint CHECK coins >= 0, sequence bigint, PRIMARY KEY (id)");
        keyspace.createTable(
                "ledger", "sequence bigint, difference bigint, balance bigint, PRIMARY KEY (id, sequence)");
        createWallet = keyspace.prepareStatement("""
                BEGIN BATCH
                  INSERT INTO $.purses (id, coins, sequence) VALUES (:id, :coins, 1);
                  INSERT INTO $.ledger (id, sequence, difference, balance) VALUES (:id, 1, :coins, :coins);
                APPLY BATCH""");
        payments = List.of(
                keyspace.prepareStatement(LET_WALLETS + WRITE_PAYMENT + "COMMIT TRANSACTION"),
                keyspace.prepareStatement(LET_WALLETS + "IF NOT (payer.coins < :amount) THEN " + WRITE_PAYMENT
                        + "END IF COMMIT TRANSACTION"));
        selectLastEntry = keyspace.prepareStatement("""
                BEGIN TRANSACTION
                  LET wallet = (SELECT coins, sequence FROM $.purses WHERE id = :id);
                  LET entry = (SELECT balance, sequence FROM $.ledger WHERE id = :id ORDER BY sequence DESC LIMIT 1);
                  SELECT wallet.coins, wallet.sequence, entry.balance, entry.sequence;
                COMMIT TRANSACTION""");
        selectLedger = keyspace.prepareStatement("SELECT sequence, difference, balance FROM $.ledger WHERE id = ?");
        wallets = keyspace.allocateIds(WALLET_COUNT);
    }

    @Override
    public List<Call> createSetupCalls() {
        return wallets.stream()
                .map(wallet -> createCall(
                        "setup",
                        List.of(wallet),
                        getAmounts(wallet, INITIAL_COINS, 1),
                        createWallet.bind().setLong("id", wallet).setLong("coins", INITIAL_COINS),
                        LedgerWorkload::parseWrite))
                .toList();
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        int payerIndex = random.nextInt(WALLET_COUNT);
        long payer = wallets.get(payerIndex);
        if (random.nextInt(4) == 0) {
            return List.of(createLastEntryRead(payer));
        }
        long payee = wallets.get((payerIndex + random.nextInt(1, WALLET_COUNT)) % WALLET_COUNT);
        long amount = random.nextLong(1, INITIAL_COINS);
        return List.of(createCall(
                "payment",
                List.of(payer, payee),
                Map.of(
                        "coins@" + payer,
                        -amount,
                        "entries@" + payer,
                        1L,
                        "coins@" + payee,
                        amount,
                        "entries@" + payee,
                        1L),
                payments.get(random.nextInt(payments.size()))
                        .bind()
                        .setLong("payer", payer)
                        .setLong("payee", payee)
                        .setLong("amount", amount),
                LedgerWorkload::parseWrite));
    }

    @Override
    public List<Call> createFinalReads() {
        return wallets.stream()
                .map(wallet -> createCall(
                        "read-ledger",
                        List.of(wallet),
                        Map.of(),
                        selectLedger.bind(wallet).setPageSize(Integer.MAX_VALUE),
                        rows -> parseLedger(wallet, rows)))
                .toList();
    }

    private Call createLastEntryRead(long wallet) {
        return createCall(
                "read-entry", List.of(wallet), Map.of(), selectLastEntry.bind().setLong("id", wallet), rows -> {
                    Row row = rows.getFirst();
                    if (row.getLong(0) != row.getLong(2) || row.getLong(1) != row.getLong(3)) {
                        throw new IllegalStateException(
                                "the last entry differs from its wallet: " + row.getFormattedContents());
                    }
                    return Answer.createRead(getAmounts(wallet, row.getLong(0), row.getLong(1)));
                });
    }

    private static Answer parseLedger(long wallet, List<Row> rows) {
        long sequence = 0;
        long balance = 0;
        for (Row row : rows) {
            balance += row.getLong("difference");
            if (row.getLong("sequence") != ++sequence || row.getLong("balance") != balance) {
                throw new IllegalStateException("expected sequence %d and balance %d, got %s"
                        .formatted(sequence, balance, row.getFormattedContents()));
            }
        }
        return Answer.createRead(getAmounts(wallet, balance, sequence));
    }

    private static Answer parseWrite(List<Row> rows) {
        return Answer.createWrite(Answer.isApplied(rows), Map.of());
    }

    private static Map<String, Long> getAmounts(long wallet, long coinCount, long entryCount) {
        return Map.of("coins@" + wallet, coinCount, "entries@" + wallet, entryCount);
    }

    private Call createCall(
            String action,
            List<Long> partitions,
            Map<String, Long> differences,
            BoundStatement statement,
            Function<List<Row>, Answer> parser) {
        return new Call(
                keyspace.allocateId(),
                Model.BALANCE,
                action,
                TABLE,
                partitions,
                Map.of(),
                differences,
                statement,
                parser);
    }
}
