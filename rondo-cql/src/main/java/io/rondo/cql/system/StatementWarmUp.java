package io.rondo.cql.system;

import io.rondo.cql.ddl.Replication;
import io.rondo.cql.ddl.SchemaEditor;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.planner.Planner;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.cql.type.Values;
import io.rondo.protocol.api.Database;
import io.rondo.protocol.host.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/**
 * Runs the common kinds of statement on a {@link MemoryDatabase}, so that the JVM links and compiles their code before the first
 * client connects. On an event loop, that would delay the transactions of other nodes too. See journal/warm-up.md.
 */
public final class StatementWarmUp {
    /** Above the 200 calls after which the JVM compiles a method. */
    private static final int ITERATION_COUNT = 300;

    private static final String KEYSPACE = "warm_up";
    private static final String TABLE = "CREATE TABLE t (p bigint, c bigint, v bigint, s text, PRIMARY KEY (p, c))";
    private static final List<String> STATEMENTS = List.of(
            "INSERT INTO t (p, c, v, s) VALUES (?, 0, ?, 'a')",
            "UPDATE t SET v = 1 WHERE p = ? AND c = 0 IF v = ?",
            """
            BEGIN BATCH
              INSERT INTO t (p, c, v) VALUES (-1, 0, ?) IF NOT EXISTS;
              UPDATE t SET v = v + 1 WHERE p = ? AND c = 0 IF v >= 1;
            APPLY BATCH""",
            """
            BEGIN TRANSACTION
              LET a = (SELECT v FROM t WHERE p = ? AND c = 0);
              SELECT a.v;
              IF a.v = 2 THEN UPDATE t SET v = ? WHERE p = -1 AND c = 0; END IF
            COMMIT TRANSACTION""",
            "SELECT v FROM t WHERE p = ? AND c = 0",
            "SELECT * FROM t WHERE p IN (?, -1)",
            "DELETE FROM t WHERE p = -1 AND c = 0 IF EXISTS",
            "DELETE FROM t WHERE p = ?");

    /** The high bits of a request ID of time 0. */
    private static final long UUID_VERSION_7 = 0x7000;

    /** The node's clock could step, and invalidate the request IDs. */
    private static final class ZeroClock implements Clock {
        @Override
        public long getClusterMicros() {
            return 0;
        }

        @Override
        public long getMonotonicMicros() {
            return 0;
        }
    }

    private StatementWarmUp() {}

    /** Blocks for a few tenths of a second. */
    public static void runStatements() {
        Clock clock = new ZeroClock();
        Schema schema = new SchemaEditor(
                        Schema.EMPTY.withKeyspace(new Keyspace(KEYSPACE)), KEYSPACE, new Replication(List.of(""), 1))
                .apply((SchemaStatement) StatementParser.parse(TABLE).statement());
        List<Plan> plans = STATEMENTS.stream()
                .map(StatementParser::parse)
                .map(parsed -> Planner.plan(
                        (DataStatement) parsed.statement(),
                        parsed.markerCount(),
                        SystemSchema.createScope(schema, KEYSPACE)))
                .toList();
        Database database = new MemoryDatabase(clock);
        for (long iteration = 0; iteration < ITERATION_COUNT; iteration++) {
            for (int index = 0; index < plans.size(); index++) {
                Plan plan = plans.get(index);
                byte[][] values = new byte[plan.getVariables().size()][];
                Arrays.fill(values, Values.ofLong(iteration));
                UUID requestId = new UUID(UUID_VERSION_7, iteration * plans.size() + index);
                plan.execute(new MemoryExecution(database, clock, values, Values.ofUuid(requestId)));
            }
        }
    }
}
