# Schema changes, DROP and TRUNCATE

## Problem

Any node may change the schema at any time, while commands that were planned under the old one are in flight. A command
consults no schema when it executes, and reads and writes must go on while the metadata partition is unavailable.

## Design

The schema is one value in a register, and a statement is a function from one schema to the next, retried until its
compare-and-set wins. Rows carry table and column IDs that are never reused, so a late command cannot touch a table or
column that was created again under the same name.

## Options for TRUNCATE

Compared on paper; the last was built first, and then replaced by the schema fence.

1. **Delete the rows through transactions.** Needs no agreement between nodes. But keys start with the token, so finding one
   table's rows means scanning every range, and drivers give up after 2 s.
2. **Give the table a new ID and return.** Constant time. A node with the old schema would then acknowledge writes to the
   retired ID after TRUNCATE had returned, and lose them.
3. **Check the schema version in every command.** Exact, but every replica would need the schema at the commit timestamp,
   which puts the metadata partition on the path of every write.
4. **A new ID, then wait until every node reports the new version.** Constant time and loses nothing after success. It fails
   while a node is down, as in Cassandra, although the rows are gone.

DROP did not wait, because it would then outlast the driver's timeout whenever a node is down. We first documented what
remained as a limit: a node that is paused or cut off during DROP and CREATE of one name, and takes a write before gossip
reaches it. That is a lost write, and we guessed wrongly that its window was hard to hit. `StaleSchemaIT` failed in all six
cases on its first run: two lost writes after a partition, two reads of dropped data after a pause, and two TRUNCATEs that
failed after 8 s.

## Options for a stale coordinator

Compared on paper; only the last was built.

1. **Fetch the schema at start.** Covers a restart, but no pause or partition. It stays, for revoked logins.
2. **Leases.** Safety would depend on clocks, and requests would stop with the metadata partition.
3. **Check after execution, and run the statement again.** Right for reads. A write has committed by then: a batch would be applied
   twice to its other tables, and its request ID already says APPLIED, so even a timeout would turn into a false success.
4. **Drop frames from nodes with an older schema.** A frame shows the sender's current version, not the one under which a
   queued command was planned.
5. **Refuse the vote.** Every commit, by any path or by recovery, needs votes from a majority. The refusal reuses the
   invalidation that barriers need, so nothing is applied and no outcome is stored. Reads use option 3.

It costs 8 bytes in each frame and in each `PreAccept`, a few volatile reads for each request, and no message. We did not
measure the CPU time. Only a change to an existing table raises the fence, so that a migration of a thousand CREATEs
disturbs no request. The fence is one number for all tables: a fence for each table would spare other tables one retry, but
would not fit in a frame prefix.

A fence that a node has only heard of is in memory, so later range moves needed one more rule. Otherwise a replica could
join a range after the change, get the newer topology without the schema, restart, and form a majority with the one old
replica that is still stale. Now a node fetches all registers together and stores the topology last, and the writer of an
epoch reads all of them first. A move takes several epochs, and ends only when a majority of the new set has reported in
them, so that majority has the schema on disk. A move that is already under way counts with both of its sets.

## Schema agreement with a paused node

A paused node keeps its connections, so the Java driver counts it as up, waits 10 s for its schema version, and times out after 2 s.
Hiding the version of nodes that gossip finds down would leave the first 4 s of a pause uncovered, and a row without a version makes
drivers drop the node. The fence and the fetch on unknown names make agreement unnecessary for correctness. So `system.peers` shows
true versions for 500 ms after a change, in which gossip reaches every live node, and at least the local version afterwards.
