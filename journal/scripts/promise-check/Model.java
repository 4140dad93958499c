import module java.base;

/** What the docs say that each {@link Operation} does if it runs alone. A row includes its key columns, and an absent row is empty. */
final class Model {
    /** Items, kinds and names stay within a group of players, which bounds the rows that an index lookup can return. */
    static final int GROUP_SIZE = 6;
    static final int GROUP_COUNT = 300;
    static final int ITEMS_PER_GROUP = 4;
    static final long INITIAL_COINS = 1000;

    private static final long VALUE_BASE = 1_000_000;
    private static final long VALUES_PER_GROUP = 100;
    private static final Map<String, Long> APPLIED = Map.of("[applied]", 1L);

    record Key(String table, long id, long item) {
        static Key ofRow(String table, Map<String, Long> row) {
            return new Key(table, row.get("id"), row.getOrDefault("item", 0L));
        }
    }

    private final Call call;
    private final Function<Key, Map<String, Long>> state;
    final Map<Key, Map<String, Long>> writes = new HashMap<>();
    final Set<Key> readKeys = new HashSet<>();
    final Call.Answer answer;

    /** Evaluates the write {@code call} on {@code state}, without regard to unique indexes. */
    Model(Call call, Function<Key, Map<String, Long>> state) {
        this.call = call;
        this.state = state;
        Call.Answer result = Call.Answer.ofRows(evaluateWrite(call.getArgument("a"), call.arguments().getOrDefault("b", 0L), call.arguments().getOrDefault("amount", 0L)));
        boolean isCheckFailed = writes.values().stream().anyMatch(row -> row.getOrDefault("coins", 0L) < 0);
        if (isCheckFailed) {
            writes.clear();
        }
        answer = isCheckFailed ? Call.Answer.ofOutcome(Call.Outcome.CHECK_FAILED) : result;
    }

    /** The indexed value of {@code column} with the number {@code index} in the group of {@code player}. No two columns share a value. */
    static long getGroupValue(String column, long player, long index) {
        return VALUE_BASE * (1 + List.of("item", "kind", "name").indexOf(column)) + player / GROUP_SIZE * VALUES_PER_GROUP + index;
    }

    static LongStream getGroupPlayers(long player) {
        return LongStream.range(0, GROUP_SIZE).map(index -> player / GROUP_SIZE * GROUP_SIZE + index);
    }

    /** The rows that a read may return, that decide a write's condition, or that may hold its unique value. */
    static List<Key> getFootprint(Call call) {
        long a = call.getArgument("a");
        long b = call.arguments().getOrDefault("b", 0L);
        return switch (call.operation()) {
            case REGISTER_READ, REGISTER_CAS, REGISTER_WRITE -> List.of(new Key("registers", a, 0));
            case DROP_READ -> List.of(new Key("drops", a, 0));
            case WALLET_SNAPSHOT -> List.of(new Key("wallets", a, 0), new Key("wallets", b, 0));
            case PURCHASE -> List.of(new Key("drops", a, 0), new Key("wallets", b, 0));
            case INVENTORY_READ -> getItemKeys(a).toList();
            case ITEM_LOOKUP, INSERT_ITEM -> getGroupPlayers(a).mapToObj(player -> new Key("inventory", player, call.getArgument("item"))).toList();
            case KIND_LOOKUP -> getGroupPlayers(a).boxed().flatMap(Model::getItemKeys).toList();
            case NAME_LOOKUP, RENAME -> getGroupPlayers(a).mapToObj(player -> new Key("profiles", player, 0)).toList();
            default -> List.of(new Key("wallets", a, 0));
        };
    }

    /** Whether {@code row} of the footprint has the indexed value that {@code call} names, if it names one. */
    static boolean isSelected(Call call, Map<String, Long> row) {
        return switch (call.operation()) {
            case KIND_LOOKUP -> call.arguments().get("kind").equals(row.get("kind"));
            case NAME_LOOKUP, RENAME -> call.arguments().get("name").equals(row.get("name"));
            default -> !row.isEmpty();
        };
    }

    private static Stream<Key> getItemKeys(long player) {
        return LongStream.range(0, ITEMS_PER_GROUP).mapToObj(index -> new Key("inventory", player, getGroupValue("item", player, index)));
    }

    private List<Map<String, Long>> evaluateWrite(long a, long b, long amount) {
        Key first = new Key("wallets", a, 0);
        Key second = new Key("wallets", b, 0);
        Key register = new Key("registers", a, 0);
        Key profile = new Key("profiles", a, 0);
        Key drop = new Key("drops", a, 0);
        switch (call.operation()) {
            case REGISTER_WRITE -> updateRow(register);
            case REGISTER_BATCH -> List.of(register, new Key("registers", b, 0)).forEach(this::updateRow);
            case REGISTER_CAS -> {
                if (readCell(register, "writer") != call.getArgument("expected")) {
                    return List.of(Map.of("[applied]", 0L, "writer", readCell(register, "writer")));
                }
                updateRow(register);
                return List.of(APPLIED);
            }
            case CREATE_PLAYER -> {
                updateRow(first).putAll(Map.of("coins", INITIAL_COINS, "spent", 0L));
                updateRow(register);
                updateRow(profile).put("name", call.getArgument("name"));
            }
            case INSERT_ITEM -> updateRow(new Key("inventory", a, call.getArgument("item"))).put("kind", call.getArgument("kind"));
            case RENAME -> updateRow(profile).put("name", call.getArgument("name"));
            case SWAP_NAMES -> {
                Key other = new Key("profiles", b, 0);
                updateRow(profile).put("name", readCell(other, "name"));
                updateRow(other).put("name", readCell(profile, "name"));
            }
            case DEBIT -> {
                boolean isApplied = readCell(first, "coins") >= amount;
                if (isApplied) {
                    moveCoins(first, first, "spent", amount).put("previous", readCell(first, "writer"));
                }
                Map<String, Long> row = new HashMap<>(writes.getOrDefault(first, state.apply(first)));
                row.put("[applied]", isApplied ? 1L : 0L);
                return List.of(row);
            }
            case REFUND -> {
                moveCoins(first, first, "spent", -readCell(first, "spent")).put("previous", readCell(first, "writer"));
                return List.of(writes.get(first));
            }
            case CHECKED_TRANSFER -> moveCoins(first, second, "coins", amount);
            case GUARDED_TRANSFER -> {
                if (readCell(first, "coins") < amount) {
                    return List.of(Map.of("[applied]", 0L, "id", a, "coins", readCell(first, "coins")));
                }
                moveCoins(first, second, "coins", amount);
                return List.of(APPLIED);
            }
            case TRADE -> {
                return List.of(evaluateTrade(first, second, amount));
            }
            case APPEND -> {
                long entryCount = readCell(first, "entries");
                updateRow(first).put("entries", entryCount + 1);
                updateRow(new Key("ledger", a, entryCount + 1));
                writes.put(new Key("ledger", a, entryCount - 3), Map.of());
                return List.of(entryCount == 0 ? Map.of() : Map.of("newest.item", entryCount, "newest.writer", readCell(new Key("ledger", a, entryCount), "writer")));
            }
            case RESTOCK -> {
                updateRow(drop).merge("stock", amount, Long::sum);
                return List.of(writes.get(drop));
            }
            case PURCHASE -> {
                if (readCell(drop, "stock") <= 0 || readCell(second, "coins") < amount) {
                    return List.of(Map.of("[applied]", 0L, "[failed_statement]", readCell(drop, "stock") <= 0 ? 0L : 1L));
                }
                updateRow(drop).merge("stock", -1L, Long::sum);
                moveCoins(second, second, "spent", amount);
                return List.of(APPLIED);
            }
            default -> throw new IllegalArgumentException("operation " + call.operation() + " is not a write with a feed");
        }
        return List.of();
    }

    private Map<String, Long> evaluateTrade(Key seller, Key buyer, long amount) {
        Key offer = new Key("inventory", seller.id(), call.getArgument("item"));
        Map<String, Long> row = new HashMap<>(Map.of("seller.writer", readCell(seller, "writer"), "buyer.writer", readCell(buyer, "writer")));
        boolean hasOffer = readCell(offer, "writer") != 0;
        if (hasOffer) {
            row.put("offer.writer", readCell(offer, "writer"));
        }
        long branch = hasOffer && readCell(buyer, "coins") >= amount ? 0 : hasOffer || readCell(seller, "coins") >= 1200 ? 1 : 2;
        if (branch == 0) {
            writes.put(offer, Map.of());
            updateRow(new Key("inventory", buyer.id(), offer.item())).put("kind", call.getArgument("kind"));
            moveCoins(buyer, seller, "coins", amount * 95 / 100);
            moveCoins(buyer, buyer, "spent", amount - amount * 95 / 100);
        } else if (branch == 1) {
            moveCoins(seller, buyer, "coins", readCell(seller, "coins") / 4);
        } else {
            updateRow(buyer).merge("misses", 1L, Long::sum);
        }
        row.putAll(Map.of("[applied]", branch == 0 ? 1L : 0L, "[branch]", branch));
        return row;
    }

    private Map<String, Long> moveCoins(Key source, Key target, String targetColumn, long amount) {
        updateRow(source).merge("coins", -amount, Long::sum);
        updateRow(target).merge(targetColumn, amount, Long::sum);
        return writes.get(target);
    }

    /** The value before the request, or 0 for null. */
    private long readCell(Key key, String column) {
        readKeys.add(key);
        return state.apply(key).getOrDefault(column, 0L);
    }

    private Map<String, Long> updateRow(Key key) {
        Map<String, Long> row = writes.computeIfAbsent(key, _ -> new HashMap<>(state.apply(key)));
        row.putAll(Map.of("id", key.id(), "writer", call.request()));
        if (key.item() != 0) {
            row.put("item", key.item());
        }
        return row;
    }
}
