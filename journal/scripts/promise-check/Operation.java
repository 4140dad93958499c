import module java.base;

/** The statements of {@link FeatureRecorder}. Those before {@code REGISTER_WRITE} use tables without a change feed. */
enum Operation {
    PLAIN_WRITE(Retry.IDEMPOTENT, "UPDATE f.plain SET writer = :writer WHERE id = :a"),
    PLAIN_CAS(Retry.UNSAFE, "UPDATE f.plain SET writer = :writer WHERE id = :a IF writer = :expected"),
    PLAIN_READ(Retry.READ, "SELECT * FROM f.plain WHERE id = :a"),
    FLAG_WRITE(Retry.IDEMPOTENT, "UPDATE f.flags SET value = :value WHERE id = :a"),
    FLAG_LOCK(Retry.UNSAFE, "INSERT INTO f.flags (id, value) VALUES (:a, 1) IF NOT EXISTS"),
    FLAG_UNLOCK(Retry.UNSAFE, "DELETE FROM f.flags WHERE id = :a IF EXISTS"),
    FLAG_READ(Retry.READ, "SELECT * FROM f.flags WHERE id = :a"),
    LEASE_KEEP(Retry.IDEMPOTENT, "UPDATE f.leases SET kept = 1 WHERE id = :a"),
    LEASE_SEED(Retry.IDEMPOTENT, "UPDATE f.leases USING TTL :seconds SET writer = :writer, payload = :payload WHERE id = :a"),
    LEASE_WRITE(Retry.IDEMPOTENT, "INSERT INTO f.leases (id, writer, payload) VALUES (:a, :writer, :payload) USING TTL :seconds"),
    LEASE_READ(Retry.READ, "SELECT kept, writer FROM f.leases WHERE id = :a"),

    REGISTER_WRITE(Retry.IDEMPOTENT, "UPDATE f.registers SET writer = :writer WHERE id = :a"),
    REGISTER_CAS(Retry.UNSAFE, "UPDATE f.registers SET writer = :writer WHERE id = :a IF writer = :expected"),
    REGISTER_BATCH(Retry.IDEMPOTENT, "BEGIN BATCH UPDATE f.registers SET writer = :writer WHERE id = :a; UPDATE f.registers SET writer = :writer WHERE id = :b; APPLY BATCH"),
    CREATE_PLAYER(Retry.IDEMPOTENT, """
            BEGIN BATCH
              INSERT INTO f.wallets (id, coins, spent, writer) VALUES (:a, 1000, 0, :writer);
              INSERT INTO f.registers (id, writer) VALUES (:a, :writer);
              INSERT INTO f.profiles (id, name, writer) VALUES (:a, :name, :writer);
            APPLY BATCH"""),
    INSERT_ITEM(Retry.IDEMPOTENT, "INSERT INTO f.inventory (id, item, kind, writer) VALUES (:a, :item, :kind, :writer)"),
    RENAME(Retry.IDEMPOTENT, "UPDATE f.profiles SET name = :name, writer = :writer WHERE id = :a"),
    SWAP_NAMES(Retry.NEEDS_ID, """
            BEGIN TRANSACTION
              LET one = (SELECT name FROM f.profiles WHERE id = :a);
              LET other = (SELECT name FROM f.profiles WHERE id = :b);
              UPDATE f.profiles SET name = other.name, writer = :writer WHERE id = :a;
              UPDATE f.profiles SET name = one.name, writer = :writer WHERE id = :b;
            COMMIT TRANSACTION"""),
    DEBIT(Retry.NEEDS_ID, "UPDATE f.wallets SET coins -= :amount, spent += :amount, previous = writer, writer = :writer WHERE id = :a IF coins >= :amount RETURNING *"),
    REFUND(Retry.NEEDS_ID, "UPDATE f.wallets SET coins = coins + spent, spent = 0, previous = writer, writer = :writer WHERE id = :a RETURNING *"),
    CHECKED_TRANSFER(Retry.NEEDS_ID, """
            BEGIN BATCH
              UPDATE f.wallets SET coins += :amount, writer = :writer WHERE id = :b;
              UPDATE f.wallets SET coins -= :amount, writer = :writer WHERE id = :a;
            APPLY BATCH"""),
    GUARDED_TRANSFER(Retry.NEEDS_ID, """
            BEGIN BATCH
              UPDATE f.wallets SET coins -= :amount, writer = :writer WHERE id = :a IF coins >= :amount;
              UPDATE f.wallets SET coins += :amount, writer = :writer WHERE id = :b;
            APPLY BATCH"""),
    TRADE(Retry.NEEDS_ID, """
            BEGIN TRANSACTION
              LET seller = (SELECT coins, writer FROM f.wallets WHERE id = :a);
              LET buyer = (SELECT coins, writer FROM f.wallets WHERE id = :b);
              LET offer = (SELECT writer FROM f.inventory WHERE id = :a AND item = :item);
              SELECT seller.writer, buyer.writer, offer.writer;
              IF offer IS NOT NULL AND buyer.coins >= :amount THEN
                DELETE FROM f.inventory WHERE id = :a AND item = :item;
                INSERT INTO f.inventory (id, item, kind, writer) VALUES (:b, :item, :kind, :writer);
                UPDATE f.wallets SET coins = coins + :amount * 95 / 100, writer = :writer WHERE id = :a;
                UPDATE f.wallets SET coins -= :amount, spent = spent + :amount - :amount * 95 / 100, writer = :writer WHERE id = :b;
              ELSE IF offer IS NOT NULL OR NOT (seller.coins < 1200) THEN
                UPDATE f.wallets SET coins = coins - seller.coins / 4, writer = :writer WHERE id = :a;
                UPDATE f.wallets SET coins = coins + seller.coins / 4, writer = :writer WHERE id = :b;
              ELSE
                UPDATE f.wallets SET misses = coalesce(misses, 0) + 1, writer = :writer WHERE id = :b;
              END IF
            COMMIT TRANSACTION"""),
    APPEND(Retry.NEEDS_ID, """
            BEGIN TRANSACTION
              LET newest = (SELECT item, writer FROM f.ledger WHERE id = :a ORDER BY item DESC LIMIT 1);
              SELECT newest.item, newest.writer;
              INSERT INTO f.ledger (id, item, writer) VALUES (:a, coalesce(newest.item, 0) + 1, :writer);
              DELETE FROM f.ledger WHERE id = :a AND item = coalesce(newest.item, 0) - 3;
              UPDATE f.wallets SET entries = coalesce(entries, 0) + 1, writer = :writer WHERE id = :a;
            COMMIT TRANSACTION"""),
    RESTOCK(Retry.NEEDS_ID, "UPDATE f.drops SET stock = coalesce(stock, 0) + :amount, writer = :writer WHERE id = :a RETURNING *"),
    PURCHASE(Retry.NEEDS_ID, """
            BEGIN BATCH
              UPDATE f.drops SET stock -= 1, writer = :writer WHERE id = :a IF stock > 0;
              UPDATE f.wallets SET coins -= :amount, spent += :amount, writer = :writer WHERE id = :b IF coins >= :amount;
            APPLY BATCH"""),

    REGISTER_READ(Retry.READ, "SELECT * FROM f.registers WHERE id = :a"),
    WALLET_READ(Retry.READ, "SELECT * FROM f.wallets WHERE id = :a"),
    WALLET_SNAPSHOT(Retry.READ, "SELECT * FROM f.wallets WHERE id IN (:a, :b)"),
    DROP_READ(Retry.READ, "SELECT * FROM f.drops WHERE id = :a"),
    INVENTORY_READ(Retry.READ, "SELECT * FROM f.inventory WHERE id = :a"),
    ITEM_LOOKUP(Retry.READ, "SELECT * FROM f.inventory WHERE item = :item"),
    KIND_LOOKUP(Retry.READ, "SELECT * FROM f.inventory WHERE kind = :kind"),
    NAME_LOOKUP(Retry.READ, "SELECT * FROM f.profiles WHERE name = :name");

    enum Retry { READ, IDEMPOTENT, UNSAFE, NEEDS_ID }

    static final List<String> BASIC_SCHEMA = List.of(
            "CREATE KEYSPACE IF NOT EXISTS f WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}",
            "CREATE TABLE IF NOT EXISTS f.plain (id bigint PRIMARY KEY, writer bigint)",
            "CREATE TABLE IF NOT EXISTS f.flags (id bigint PRIMARY KEY, value bigint)",
            "CREATE TABLE IF NOT EXISTS f.leases (id bigint PRIMARY KEY, kept bigint, writer bigint, payload blob)");
    static final List<String> FEED_TABLES = List.of("registers", "wallets", "inventory", "profiles", "ledger", "drops");
    static final List<String> FEED_SCHEMA = List.of(
            "CREATE TABLE IF NOT EXISTS f.registers (id bigint PRIMARY KEY, writer bigint) WITH cdc = true",
            "CREATE TABLE IF NOT EXISTS f.wallets (id bigint PRIMARY KEY, coins bigint NOT NULL CHECK coins >= 0, spent bigint, misses bigint, entries bigint, previous bigint, writer bigint) WITH cdc = true",
            "CREATE TABLE IF NOT EXISTS f.inventory (id bigint, item bigint, kind bigint, writer bigint, PRIMARY KEY (id, item)) WITH cdc = true",
            "CREATE TABLE IF NOT EXISTS f.profiles (id bigint PRIMARY KEY, name bigint, writer bigint) WITH cdc = true",
            "CREATE TABLE IF NOT EXISTS f.ledger (id bigint, item bigint, writer bigint, PRIMARY KEY (id, item)) WITH cdc = true",
            "CREATE TABLE IF NOT EXISTS f.drops (id bigint PRIMARY KEY, stock bigint, writer bigint) WITH cdc = true",
            "CREATE UNIQUE INDEX IF NOT EXISTS one_owner ON f.inventory (item)",
            "CREATE UNIQUE INDEX IF NOT EXISTS one_name ON f.profiles (name)");
    /** Built during the load. */
    static final String CREATE_KIND_INDEX = "CREATE INDEX IF NOT EXISTS by_kind ON f.inventory (kind)";

    final Retry retry;
    final String cql;

    Operation(Retry retry, String cql) {
        this.retry = retry;
        this.cql = cql;
    }

    boolean hasFeed() {
        return compareTo(REGISTER_WRITE) >= 0;
    }
}
