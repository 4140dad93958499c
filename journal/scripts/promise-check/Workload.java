import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import module java.base;

/** The statements of the load, and the translation of their rows into accesses. */
final class Workload {
    static final int REGISTER_COUNT = Integer.getInteger("registers", 200_000);
    static final int PLAYER_COUNT = REGISTER_COUNT / 10;
    static final int BALANCE_COUNT = 3;
    static final int ITEM_COUNT = 16;
    static final List<String> SCHEMA = List.of(
            "CREATE KEYSPACE c WITH replication = {'class': 'NetworkTopologyStrategy', 'dc1': 3}",
            "CREATE TABLE c.registers (id int PRIMARY KEY, writer bigint, payload blob, constant blob)",
            "CREATE TABLE c.wallets (id int PRIMARY KEY, version bigint, coins bigint, writer bigint, payload blob)",
            "CREATE TABLE c.inventory (id int, item int, version bigint STATIC, payload blob, PRIMARY KEY (id, item))",
            "CREATE TABLE c.balances (id int PRIMARY KEY, coins bigint, writer bigint, payload blob)",
            "CREATE TABLE c.leases (id int PRIMARY KEY, writer bigint, payload blob)");

    /** Every player keeps the multiples of this, so that a slice of this length has a row that shows the version. */
    private static final int FIXED_ITEM_STEP = 5;

    private static final long INITIAL_BALANCE = 1_000_000_000;
    private static final String BATCH_TRADE = """
            BEGIN BATCH
              UPDATE c.wallets SET version = ?, coins = coins + ? WHERE id = ? IF version = ?;
              UPDATE c.wallets SET version = ?, coins = coins + ? WHERE id = ? IF version = ?;
              UPDATE c.inventory SET version = ? WHERE id = ? IF version = ?;
              UPDATE c.inventory SET version = ? WHERE id = ? IF version = ?;
              DELETE FROM c.inventory WHERE id = ? AND item = ? IF payload = ?;
              INSERT INTO c.inventory (id, item, payload) VALUES (?, ?, ?) IF NOT EXISTS;
            APPLY BATCH""";
    private static final String TRANSACTION_TRADE = """
            BEGIN TRANSACTION
              LET income = (SELECT version, coins FROM c.wallets WHERE id = :seller);
              LET funds = (SELECT version, coins FROM c.wallets WHERE id = :buyer);
              LET source = (SELECT version FROM c.inventory WHERE id = :seller AND item = 0);
              LET target = (SELECT version FROM c.inventory WHERE id = :buyer AND item = 0);
              LET offer = (SELECT payload FROM c.inventory WHERE id = :seller AND item = :item);
              LET owned = (SELECT payload FROM c.inventory WHERE id = :buyer AND item = :item);
              SELECT income.version, funds.version, source.version, target.version, income.coins, funds.coins, offer.payload, owned.payload;
              IF offer.payload IS NOT NULL AND owned.payload IS NULL AND funds.coins >= :price THEN
                DELETE FROM c.inventory WHERE id = :seller AND item = :item;
                INSERT INTO c.inventory (id, item, payload) VALUES (:buyer, :item, offer.payload);
                UPDATE c.inventory SET version += 1 WHERE id = :seller;
                UPDATE c.inventory SET version += 1 WHERE id = :buyer;
                UPDATE c.wallets SET version += 1, coins += :price WHERE id = :seller;
                UPDATE c.wallets SET version += 1, coins -= :price WHERE id = :buyer;
              END IF
            COMMIT TRANSACTION""";

    record Answer(Attempt.Outcome outcome, List<Attempt.Access> accesses) {}

    /** {@code parser} throws for rows that no request can have written. {@code keys} are the partitions. */
    record Request(long number, Attempt.Kind kind, List<Integer> keys, long expected, boolean hasId, BoundStatement statement, Function<List<Row>, Answer> parser) {}

    private final CqlSession session;
    private final Map<String, PreparedStatement> statements = new ConcurrentHashMap<>();
    private final AtomicLong lastRequest = new AtomicLong();
    private final AtomicInteger lastLease = new AtomicInteger(REGISTER_COUNT);
    private final AtomicLongArray knownValues = new AtomicLongArray(REGISTER_COUNT);
    private final AtomicLongArray knownVersions = new AtomicLongArray(2 * PLAYER_COUNT);

    Workload(CqlSession session) {
        this.session = session;
    }

    BoundStatement bindValues(String cql, Object... values) {
        return statements.computeIfAbsent(cql, session::prepare).bind(values);
    }

    List<BoundStatement> createInitialRows(int key) {
        ByteBuffer payload = createPayload(key, 0);
        List<BoundStatement> rows = new ArrayList<>();
        rows.add(bindValues("INSERT INTO c.registers (id, writer, payload, constant) VALUES (?, 0, ?, ?)", key, payload, createPayload(key, -1)));
        if (key < BALANCE_COUNT) {
            rows.add(bindValues("INSERT INTO c.balances (id, coins, writer, payload) VALUES (?, ?, 0, ?)", -key, INITIAL_BALANCE, createPayload(-key, 0)));
        }
        if (key < PLAYER_COUNT) {
            rows.add(bindValues("INSERT INTO c.wallets (id, version, coins, writer, payload) VALUES (?, 0, ?, 0, ?)", key, Checker.getInitialState(2 * key), payload));
            IntStream.range(0, ITEM_COUNT).filter(item -> (Checker.getInitialState(2 * key + 1) >> item & 1) == 1).forEach(item ->
                    rows.add(bindValues("INSERT INTO c.inventory (id, item, version, payload) VALUES (?, ?, 0, ?)", key, item, createPayload(item, 0))));
        }
        return rows;
    }

    Request createRandomRequest() {
        int percent = drawInt(100);
        // Half of the registers share their tokens with players.
        int register = drawInt(2) == 0 ? drawKey(REGISTER_COUNT) : REGISTER_COUNT - 1 - drawKey(REGISTER_COUNT);
        int player = drawKey(PLAYER_COUNT);
        int firstItem = drawInt(ITEM_COUNT - FIXED_ITEM_STEP);
        if (percent < 25) return createRegisterRead(register);
        if (percent < 37) return createRegisterWrite(register);
        if (percent < 52) return createRegisterCas(register);
        if (percent < 60) return createWalletRead(List.of(player));
        if (percent < 61) return createWalletRead(Stream.generate(() -> drawKey(PLAYER_COUNT)).distinct().limit(drawInt(10) == 0 ? 20 : 3).toList());
        if (percent < 68) return createWalletCas(player);
        if (percent < 80) return createSlice(player, firstItem, firstItem + FIXED_ITEM_STEP + drawInt(ITEM_COUNT));
        if (percent < 87) return createTrade(player);
        if (percent < 91) return createDebit(-drawInt(BALANCE_COUNT));
        if (percent < 93) return createBalanceRead(-drawInt(BALANCE_COUNT));
        return drawInt(40) == 0 ? createLeaseWrite() : createLeaseRead(lastLease.get() - drawInt(60));
    }

    Request createRegisterRead(int key) {
        return createRead(Attempt.Kind.REGISTER_READ, key, bindValues("SELECT * FROM c.registers WHERE id = ?", key), rows -> {
            Row row = rows.getFirst();
            requireTrue(createPayload(key, -1).equals(row.getByteBuffer("constant")), "column constant has changed");
            knownValues.set(key, readWriter(row));
            return Attempt.Access.ofValue(row.getLong("writer"));
        });
    }

    private Request createRegisterWrite(int key) {
        long number = lastRequest.incrementAndGet();
        BoundStatement statement = bindValues("UPDATE c.registers SET writer = ?, payload = ? WHERE id = ?", number, createPayload(key, number), key);
        return new Request(number, Attempt.Kind.REGISTER_WRITE, List.of(key), 0, drawInt(4) == 0, statement, _ -> {
            knownValues.set(key, number);
            return createAnswer(true, List.of());
        });
    }

    private Request createRegisterCas(int key) {
        long number = lastRequest.incrementAndGet();
        long expected = knownValues.get(key);
        BoundStatement statement = bindValues("UPDATE c.registers SET writer = ?, payload = ? WHERE id = ? IF writer = ?", number, createPayload(key, number), key, expected);
        return new Request(number, Attempt.Kind.REGISTER_CAS, List.of(key), expected, drawInt(2) == 0, statement, rows -> {
            boolean isApplied = rows.getFirst().getBoolean(0);
            long value = isApplied ? number : rows.getFirst().getLong("writer");
            knownValues.set(key, value);
            return createAnswer(isApplied, isApplied ? List.of() : Attempt.Access.ofValue(value));
        });
    }

    Request createWalletRead(List<Integer> players) {
        BoundStatement statement = players.size() == 1
                ? bindValues("SELECT * FROM c.wallets WHERE id = ?", players.getFirst())
                : bindValues("SELECT * FROM c.wallets WHERE id IN ?", players);
        return createRead(Attempt.Kind.WALLET_READ, players.getFirst(), statement, rows -> {
            requireTrue(rows.stream().map(row -> row.getInt("id")).sorted().toList().equals(players.stream().sorted().toList()), "rows differ from players " + players);
            rows.forEach(Workload::readWriter);
            return rows.stream().map(row -> recordAccess(false, 2 * row.getInt("id"), row.getLong("version"), row.getLong("coins"), -1, 0)).toList();
        });
    }

    private Request createWalletCas(int player) {
        long number = lastRequest.incrementAndGet();
        long version = knownVersions.get(2 * player);
        long delta = drawInt(21) - 10;
        BoundStatement statement = bindValues("UPDATE c.wallets SET version = ?, coins = coins + ?, writer = ?, payload = ? WHERE id = ? IF version = ?",
                version + 1, delta, number, createPayload(player, number), player, version);
        return new Request(number, Attempt.Kind.WALLET_CAS, List.of(player), version, true, statement, rows -> {
            boolean isApplied = rows.getFirst().getBoolean(0);
            return createAnswer(isApplied, List.of(recordAccess(isApplied, 2 * player, isApplied ? version : rows.getFirst().getLong("version"), 0, 0, delta)));
        });
    }

    Request createSlice(int player, int firstItem, int endItem) {
        String cql = "SELECT * FROM c.inventory WHERE id = ? AND item >= ? AND item < ?" + (drawInt(4) == 0 ? " ORDER BY item DESC" : "");
        return createRead(Attempt.Kind.SLICE, player, bindValues(cql, player, firstItem, endItem), rows -> {
            long items = rows.stream().mapToLong(row -> readItemBit(row, row.firstIndexOf("payload"), row.getInt("item"))).sum();
            requireTrue(Long.bitCount(items) == rows.size(), "an item is repeated or has no payload");
            return List.of(recordAccess(false, 2 * player + 1, rows.getFirst().getLong("version"), items, (1L << endItem) - (1L << firstItem), 0));
        });
    }

    private Request createTrade(int seller) {
        int buyer = IntStream.generate(() -> drawKey(PLAYER_COUNT)).filter(player -> player != seller).findFirst().orElseThrow();
        int item = FIXED_ITEM_STEP * drawInt(ITEM_COUNT / FIXED_ITEM_STEP) + 1 + drawInt(FIXED_ITEM_STEP - 1);
        long price = 1 + drawInt(300);
        long bit = 1L << item;
        int[] objects = {2 * seller, 2 * buyer, 2 * seller + 1, 2 * buyer + 1};
        long[] deltas = {price, -price, -bit, bit};
        long number = lastRequest.incrementAndGet();
        if (drawInt(2) == 0) {
            BoundStatement statement = bindValues(TRANSACTION_TRADE).setInt("seller", seller).setInt("buyer", buyer).setInt("item", item).setLong("price", price);
            return new Request(number, Attempt.Kind.TRANSACTION_TRADE, List.of(seller, buyer), 0, true, statement, rows -> {
                Row row = rows.getFirst();
                // From 0.7.0 on, [applied] precedes the selected columns.
                int offset = row.size() - 8;
                long[] states = {row.getLong(offset + 4), row.getLong(offset + 5), readItemBit(row, offset + 6, item), readItemBit(row, offset + 7, item)};
                boolean isApplied = states[1] >= price && states[2] != 0 && states[3] == 0;
                requireTrue(offset == 0 || row.getBoolean(0) == isApplied, "[applied] contradicts the selected columns");
                return createAnswer(isApplied, IntStream.range(0, objects.length)
                        .mapToObj(index -> recordAccess(isApplied, objects[index], row.getLong(offset + index), states[index], index < 2 ? -1 : bit, deltas[index])).toList());
            });
        }
        long[] versions = Arrays.stream(objects).mapToLong(knownVersions::get).toArray();
        BoundStatement statement = bindValues(BATCH_TRADE, versions[0] + 1, price, seller, versions[0], versions[1] + 1, -price, buyer, versions[1],
                versions[2] + 1, seller, versions[2], versions[3] + 1, buyer, versions[3], seller, item, createPayload(item, 0), buyer, item, createPayload(item, 0));
        return new Request(number, Attempt.Kind.BATCH_TRADE, List.of(seller, buyer), 0, true, statement, rows -> {
            boolean isApplied = rows.getFirst().getBoolean(0);
            // The conditions before failedIndex were true.
            int failedIndex = isApplied ? 6 : rows.getFirst().getInt(1);
            long[] states = {0, 0, failedIndex > 4 ? bit : 0, failedIndex == 5 ? bit : 0};
            long[] masks = {0, 0, failedIndex >= 4 ? bit : 0, failedIndex >= 5 ? bit : 0};
            return createAnswer(isApplied, IntStream.range(0, Math.min(objects.length, failedIndex + 1)).mapToObj(index -> index == failedIndex
                    ? new Attempt.Access(Attempt.Mode.READ_LATER, objects[index], versions[index], 0, 0, 0)
                    : recordAccess(isApplied, objects[index], versions[index], states[index], masks[index], deltas[index])).toList());
        });
    }

    private Request createDebit(int key) {
        long number = lastRequest.incrementAndGet();
        BoundStatement statement = bindValues("UPDATE c.balances SET coins = coins - 1, writer = ?, payload = ? WHERE id = ? IF coins >= 1", number, createPayload(key, number), key);
        return new Request(number, Attempt.Kind.DEBIT, List.of(key), 0, true, statement, rows -> {
            requireTrue(rows.getFirst().getBoolean(0), "condition coins >= 1 has failed");
            return createAnswer(true, List.of());
        });
    }

    Request createBalanceRead(int key) {
        return createRead(Attempt.Kind.BALANCE_READ, key, bindValues("SELECT * FROM c.balances WHERE id = ?", key), rows -> {
            readWriter(rows.getFirst());
            return Attempt.Access.ofValue(INITIAL_BALANCE - rows.getFirst().getLong("coins"));
        });
    }

    private Request createLeaseWrite() {
        long number = lastRequest.incrementAndGet();
        int key = lastLease.incrementAndGet();
        int ttlSeconds = 1 + drawInt(3);
        BoundStatement statement = bindValues("INSERT INTO c.leases (id, writer, payload) VALUES (?, ?, ?) USING TTL ?", key, number, createPayload(key, number), ttlSeconds);
        return new Request(number, Attempt.Kind.TTL_WRITE, List.of(key), ttlSeconds, drawInt(2) == 0, statement, _ -> createAnswer(true, List.of()));
    }

    private Request createLeaseRead(int key) {
        return createRead(Attempt.Kind.TTL_READ, key, bindValues("SELECT * FROM c.leases WHERE id = ?", key), rows -> Attempt.Access.ofValue(rows.isEmpty() ? 0 : readWriter(rows.getFirst())));
    }

    private Request createRead(Attempt.Kind kind, int key, BoundStatement statement, Function<List<Row>, List<Attempt.Access>> parser) {
        return new Request(lastRequest.incrementAndGet(), kind, List.of(key), 0, false, statement, rows -> new Answer(Attempt.Outcome.READ, parser.apply(rows)));
    }

    private Attempt.Access recordAccess(boolean isWrite, int object, long version, long state, long mask, long delta) {
        knownVersions.accumulateAndGet(object, isWrite ? version + 1 : version, Math::max);
        return new Attempt.Access(isWrite ? Attempt.Mode.WRITE : Attempt.Mode.READ, object, version, state, mask, delta);
    }

    private static Answer createAnswer(boolean isApplied, List<Attempt.Access> accesses) {
        return new Answer(isApplied ? Attempt.Outcome.APPLIED : Attempt.Outcome.NOT_APPLIED, accesses);
    }

    private static long readWriter(Row row) {
        long writer = row.getLong("writer");
        requireTrue(createPayload(row.getInt("id"), writer).equals(row.getByteBuffer("payload")), "payload is not that of writer " + writer);
        return writer;
    }

    private static long readItemBit(Row row, int columnIndex, int item) {
        requireTrue(row.isNull(columnIndex) || createPayload(item, 0).equals(row.getByteBuffer(columnIndex)), "payload is not that of item " + item);
        return row.isNull(columnIndex) ? 0 : 1L << item;
    }

    /** 110 to 509 bytes. Three of four writers change only 8 bytes of the key's payload, which suits a delta. */
    private static ByteBuffer createPayload(int key, long writer) {
        SplittableRandom random = new SplittableRandom(((long) key << 32) + ((writer & 3) == 3 ? writer : 0));
        byte[] bytes = new byte[110 + random.nextInt(400)];
        random.nextBytes(bytes);
        return ByteBuffer.wrap(bytes).putLong(Math.floorMod(writer, bytes.length - 7), writer);
    }

    /** A quarter of the keys are among 4, a quarter among 1,000, and the others uniform. */
    private static int drawKey(int keyCount) {
        return drawInt(switch (drawInt(4)) {
            case 0 -> 4;
            case 1 -> Math.min(1000, keyCount);
            default -> keyCount;
        });
    }

    static int drawInt(int bound) {
        return ThreadLocalRandom.current().nextInt(bound);
    }

    static void requireTrue(boolean condition, String message) {
        if (!condition) {
            throw new IllegalStateException(message);
        }
    }
}
