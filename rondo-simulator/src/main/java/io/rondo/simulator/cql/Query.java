package io.rondo.simulator.cql;

import io.rondo.cql.ddl.Replication;
import io.rondo.cql.ddl.SchemaEditor;
import io.rondo.cql.plan.Plan;
import io.rondo.cql.planner.Planner;
import io.rondo.cql.schema.Keyspace;
import io.rondo.cql.schema.Schema;
import io.rondo.cql.syntax.DataStatement;
import io.rondo.cql.syntax.ParsedStatement;
import io.rondo.cql.syntax.SchemaStatement;
import io.rondo.cql.syntax.StatementParser;
import io.rondo.cql.system.SystemSchema;
import java.util.List;

/** The prepared statements of the workload. A deposit appends to a list, whose length shows how often it was applied. */
@SuppressWarnings("ImmutableEnumChecker") // Plans are immutable.
enum Query {
    DEPOSIT("UPDATE deposits SET copies = copies + [0] WHERE player IN (?, ?) AND id = ?"),
    SELECT_STATUS("SELECT transaction_status(?) FROM deposits WHERE player = ?"),
    SELECT_DEPOSITS("SELECT id, copies FROM deposits WHERE player = ?"),
    INSERT_LEASE("INSERT INTO leases (player, id, is_permanent) VALUES (?, ?, ?) USING TTL ?"),
    SELECT_LEASES("SELECT id, is_permanent FROM leases WHERE player IN (?, ?)"),
    SCAN_LEASES("SELECT id, is_permanent FROM leases");

    final Plan plan;

    Query(String cql) {
        ParsedStatement parsed = StatementParser.parse(cql);
        plan = Planner.plan(
                (DataStatement) parsed.statement(),
                parsed.markerCount(),
                SystemSchema.createScope(createSchema(), "game"));
    }

    private static Schema createSchema() {
        Schema schema = Schema.EMPTY.withKeyspace(new Keyspace("game"));
        for (String definition : List.of(
                "CREATE TABLE deposits (player int, id int, copies list<int>, PRIMARY KEY (player, id))",
                "CREATE TABLE leases (player int, id int, is_permanent int, PRIMARY KEY (player, id))")) {
            schema = new SchemaEditor(schema, "game", new Replication(List.of(""), 1))
                    .apply((SchemaStatement) StatementParser.parse(definition).statement());
        }
        return schema;
    }
}
