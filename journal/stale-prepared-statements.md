# Prepared statements that outlive their table definition

## Problem

Protocol v4 has no version for a statement's metadata, and a bound value carries no type. Release 0.4.0 planned a statement again after a
schema change, and sent full result metadata once a table had ever changed. Two wrong answers remained:

- gocql 1.3.2 ignores metadata that it has asked to skip. After `ALTER TABLE ADD`, all 32 readers of `examples/go` decoded the rows
  (1, 10, 100) (1, 20, 200) as (1, 10, 0) (100, 1, 20).
- After a `bigint` column was dropped and added as `double`, an old prepared `INSERT` of 100 stored 4.94e-322. The same happens through
  `DROP TABLE` and `CREATE TABLE`, a `RENAME` that swaps two names, and a field of a user-defined type that is renamed and added again.

## Options

| Option | Result |
|---|---|
| Evict a table's statements at a change, as Cassandra does | Not built. The first client to prepare again makes the ID valid for all others. |
| Hash the metadata into every ID | Not built. It is exact, but the Java driver fails with "ID mismatch" when an ID changes, so every `ADD`, and the upgrade itself, would break running applications. |
| `UNPREPARED` once on each connection | Not built. The requests that are already in flight behind the first have the old metadata too. |
| `UNPREPARED` until that connection has prepared again | Chosen for results. It costs nothing for a table that never changed. |
| Refuse another type for a dropped column | Chosen, as in Cassandra. Alone it misses the other three ways. |
| A suffix on the ID, only if the statement has markers and names a column that has had an incompatible type | Chosen for values. It needs no state in the node, so it survives restarts and eviction, and no existing ID changes. |

A request that restarts behind the schema fence must use its connection's state from when it arrived: a `PREPARE` may have overtaken it.

## What remains

- The schema remembers no former column from before 0.5.0. [K3](bugs/K3-stale-prepared-statements.md) has since closed the gaps of evicted columns and of the next item.
- gocql shares a statement among its goroutines. One that has taken the old metadata, and sends it only after another has prepared
  again on the same connection, cannot be told apart. `DisableSkipMetadata` or naming the columns rules that out.
