# Schema changes, DROP and TRUNCATE

## Problem

Any node may change the schema at any time, while commands that were planned under the old one are in flight. A command
consults no schema when it executes, and reads and writes must go on while the metadata partition is unavailable.

## Design

The schema is one value in a register, and a statement is a function from one schema to the next, retried until its
compare-and-set wins. Rows carry table and column IDs that are never reused, so a late command cannot touch a table or
column that was created again under the same name.

## Options for TRUNCATE

Compared on paper; only the last was built.

1. **Delete the rows through transactions.** Needs no agreement between nodes. But keys start with the token, so finding one
   table's rows means scanning every range, and drivers give up after 2 s.
2. **Give the table a new ID and return.** Constant time. A node with the old schema would then acknowledge writes to the
   retired ID after TRUNCATE had returned, and lose them.
3. **Check the schema version in every command.** Exact, but every replica would need the schema at the commit timestamp,
   which puts the metadata partition on the path of every write.
4. **A new ID, then wait until every node reports the new version.** Constant time and loses nothing after success. It fails
   while a node is down, as in Cassandra, although the rows are gone.

DROP does not wait, because it would then outlast the driver's timeout whenever a node is down. Drivers wait for the
nodes that they can reach. What remains is a node that is paused or cut off during DROP and CREATE of one name, and takes a write before
gossip reaches it; the manual states that limit.
