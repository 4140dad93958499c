# Migration from Cassandra

## Problem

The documented recipe wrote to both stores and copied with `INSERT ... IF NOT EXISTS`. It forbade deletes, which every trade has. In a test by a model, 189 trades
duplicated 10 of 20,000 items. `COPY` needs a pause that grows with the data, loses TTLs, and refuses counters.

## Options

| Option | Result |
|---|---|
| Write to both stores | A condition can hold in one and fail in the other. |
| Copy, and then apply Cassandra's CDC log | It needs an agent on every source node, and merging replicas' logs by timestamp. The pause includes the last catch-up. |
| Copy, and then copy newer write times | CQL shows no deletions, and the second pass still reads everything during the pause. |
| **Freeze the source, and copy each partition before its first use** | Chosen. The pause has only the creation of the schema. |

The invariant is that at most one store takes writes, and that a token is imported before any other access and never afterwards.

## Design

**The gate is in the coordinator.** The first design checked a marker inside every command and read. But "copied" never becomes false, so it is enough to check before
the request, and a node may cache the answer. `MigrationGate` sits at the two calls by which any plan reaches the database. Commands and their formats are unchanged.

**Progress is stored by segment, not by token.** The first token of a segment holds a cursor, and a marker for each later token that was copied on demand. Every import is a
transaction with that token, and skips what has been copied. So the background copy writes no markers, a token that the source lacks needs none, and markers are deleted as the cursor passes. The
cursors stay for good, at 30 bytes each, so an import that arrives after the migration has ended needs no fence.

A large partition takes several commands, of which the last completes it. The earlier ones are invisible behind the gate, and equal for every node because the source is frozen.

**The nodes share no plan.** Each of eight workers takes a random segment that is unstarted, or whose cursor has stood for 5 s, and a run of the following ones. It stops where another is
ahead. That needs no membership and no lease, and a duplicate only costs time.

**Reads are at `EACH_QUORUM`.** `ALL` would stop at the first dead source node. A write that timed out may be seen or not, but each partition is read once, so the answer never
changes. A logged batch spans partitions, so `start` waits until no live node has one pending.

**The option is CQL, for superusers.** That reuses the schema's compare-and-set, its resend protection and its backups. The source's password stays in a file on each node, and out of the schema and the archive.

## What CQL hides

A row's marker and its TTL cannot be selected. Every copied row gets a marker that lasts as long as its last cell. Reading SSTables would be exact, and needs Cassandra's own
code and a merge of replicas.

## Measurements

`MigrationCheck` trades and destroys items in Cassandra 5.0.9 up to the pause, runs `start`, continues in Rondo, and compares every owner. Three nodes of each store
and the client shared three cores. One node of each store was killed during the copy, and Cassandra's stayed down. Single runs:

| Rows | Pause | Trades in Rondo during the copy | Items lost, doubled or revived |
|---|---|---|---|
| 200,000 | 8.4 s | 8,271; p99 337 ms, slowest 13 s | none |
| 2,000,000 | 11.7 s | 5,089; p99 490 ms, slowest 0.7 s | none |

The 13 s are Cassandra's: a read by token is a range read, which it does not retry at another replica, so it times out until the dead node is marked as down. Reading by partition key
would avoid that, but a marker would then have to name the key.

## Not done

- `compare` sees Rondo's later writes as differences. A digest of each segment, taken at its import, would check a live migration, and find writes to the source after the pause.
- An index answers nothing until its table is complete. Until then, its queries could go to the source's index.
