# Fixed ranges instead of per-node random tokens

## Problem

Barriers, watermarks, catch-up, restart notices and moves are all per range. With Cassandra-style virtual nodes, every join
splits ranges, so each of these needs a rule for splitting and merging its state, also while a barrier or a copy is in
progress. The model checker covers none of that. Ranges also have to be assigned to event loops, on nodes with different
core counts.

## Options

These were compared on paper; only the last was built.

1. **Variable ranges, cut by every node's tokens.** Fewest ranges on a small cluster (48 on three nodes). Needs splits, and
   an assignment of unequal ranges to loops.
2. **Variable ranges, with tokens hashed to loops.** Even load, but the unit of state becomes (range, loop), and two nodes
   with different loop counts disagree on the unit.
3. **A fixed number of equal ranges; loop = range modulo loop count.** No split ever. Ownership is balanced by counting.
   Drivers still see virtual nodes, because a node advertises a token at the end of each run of ranges.

## The count

1,000 nodes in three zones need at least ten ranges each to be within 10% of the mean, which gives 4,096. The cost on a
three-node cluster is 4,096 barriers a second, each 12 small messages and 9 journal records that ride on existing writes
and syncs. Ranges with fewer than eight transactions use a third of that rate.

## Consequences

- The count cannot change later. `admin init` takes it as an option.
- A full table scan needs 4,096 probes, so the scan reads many ranges at once.
- A stuck transaction holds back only 1/4,096 of the ring. That was the reason to omit [watermark exceptions](watermark-exceptions.md) at first.
