package io.rondo.verify.workload;

import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import io.rondo.verify.history.Model;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Claims of names, each by a new row and without a condition, so that only a unique index keeps a name from having two. A name is an amount of 1,
 * which a claim takes from the holder {@code free}.
 */
final class UniqueWorkload implements Workload {
    private static final String TABLE = "names";
    private static final int NAME_COUNT = 8;

    private final Keyspace keyspace;
    private final PreparedStatement claim;
    private final List<PreparedStatement> releases;
    private final PreparedStatement select;
    private final List<Long> names;
    private final Map<Long, Long> seenHolders = new ConcurrentHashMap<>();

    UniqueWorkload(Keyspace keyspace) {
        this.keyspace = keyspace;
        keyspace.createTable(TABLE, "name bigint, PRIMARY KEY (id)");
        keyspace.executeAsync("CREATE UNIQUE INDEX IF NOT EXISTS ON $.names (name)")
                .join();
        claim = keyspace.prepareStatement("INSERT INTO $.names (id, name) VALUES (?, ?)");
        releases = List.of(
                keyspace.prepareStatement("DELETE FROM $.names WHERE id = ? IF name = ?"),
                keyspace.prepareStatement("UPDATE $.names SET name = null WHERE id = ? IF name = ?"));
        select = keyspace.prepareStatement("SELECT id FROM $.names WHERE name = ?");
        names = keyspace.allocateIds(NAME_COUNT);
    }

    /** These write a row without a name. They only give the checker its initial amounts. */
    @Override
    public List<Call> createSetupCalls() {
        return names.stream()
                .map(name -> createCall(
                        "setup",
                        name,
                        Map.of(getFreeKey(name), 1L),
                        claim.bind(name),
                        _ -> Answer.createWrite(true, Map.of())))
                .toList();
    }

    @Override
    public List<Call> createCalls(RandomGenerator random) {
        long name = names.get(random.nextInt(NAME_COUNT));
        Long holder = seenHolders.remove(name);
        if (holder == null) {
            return List.of(createClaim(name), createClaim(name), createLookup(name));
        }
        Call release = createCall(
                "release",
                holder,
                Map.of(getKey(name, holder), -1L, getFreeKey(name), 1L),
                releases.get(random.nextInt(releases.size())).bind(holder, name),
                rows -> Answer.createWrite(Answer.isApplied(rows), Map.of()));
        return List.of(release, random.nextBoolean() ? createClaim(name) : createLookup(name));
    }

    @Override
    public List<Call> createFinalReads() {
        return names.stream().map(this::createLookup).toList();
    }

    private Call createClaim(long name) {
        long holder = keyspace.allocateId();
        return createCall(
                "claim",
                holder,
                Map.of(getFreeKey(name), -1L, getKey(name, holder), 1L),
                claim.bind(holder, name),
                _ -> {
                    seenHolders.put(name, holder);
                    return Answer.createWrite(true, Map.of());
                });
    }

    private Call createLookup(long name) {
        return createCall("lookup", name, Map.of(), select.bind(name), rows -> {
            Map<String, Long> amounts = new HashMap<>(Map.of(getFreeKey(name), 1L - rows.size()));
            for (Row row : rows) {
                amounts.put(getKey(name, row.getLong("id")), 1L);
                seenHolders.put(name, row.getLong("id"));
            }
            return Answer.createRead(amounts);
        });
    }

    private Call createCall(
            String action,
            long partition,
            Map<String, Long> differences,
            BoundStatement statement,
            Function<List<Row>, Answer> parser) {
        return new Call(
                keyspace.allocateId(),
                Model.BALANCE,
                action,
                TABLE,
                List.of(partition),
                Map.of(),
                differences,
                statement,
                parser);
    }

    private static String getKey(long name, long holder) {
        return "name" + name + "@" + holder;
    }

    private static String getFreeKey(long name) {
        return "name" + name + "@free";
    }
}
