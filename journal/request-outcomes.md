# Outcomes of request IDs

## Problem

A retry must find the outcome of its first attempt, a status must never change, and outcomes must not accumulate: a hot
row produces 100,000 a second, and most tokens are never written again.

## Decisions

**The horizon is stored for each range, and only old IDs read it.** Up to release 0.4.0 it was not stored at all: commit
timestamps never decrease on a token, so `commit timestamp - 24 h` served. That was wrong in both directions. Timestamps that fast
clocks had pushed a year ahead refused every new ID, and a restored cluster, whose timestamps start again, applied a request whose
outcome was gone a second time. The options were compared by counterexample, not by runs:

| Option | Result |
|---|---|
| A row in each token | One more lookup for each request, and a permanent row for every partition key ever written: 43 GB a day at 20,000 unique keys a second and 25 bytes each. |
| One value for the cluster, carried by each command | A paused coordinator can commit a command with the old value after the deletion. The schema fence does not prevent it: one vote before the fence and one from an unfenced minority suffice. |
| Outcomes expire like cells, by commit timestamp | Says when to delete, but not whether an absent outcome ever existed. |
| **A row in each range**, extended by the transaction that deletes | Chosen. Deletion still requires `ID time < timestamp - 24 h`, so a younger ID needs no horizon and costs what it did. An older one adds the range's last token to its transaction. |

A cluster whose time is more than a day ahead of its clients takes the second path for every request, so requests with IDs conflict
within each range. They still succeed. The horizon is a list of up to eight intervals, because a single bound would cover
today's IDs once those of a year ahead had been deleted. Those dates stay covered: when the year has passed, IDs are refused for as long as the
clients' clocks and cluster time had both been wrong, less a day. A restore merges all horizons into the schema, where every coordinator has them before
it knows a table.

**After a recovery with data loss, no status is `ABORTED` for 24 hours.** The survivor may have missed everything, so it cannot tell a
new ID from one that a fast client sent before the loss. A replicated ceiling of accepted times was considered: it is lost with the same
majority, unless fast IDs wait for every replica. Trusting IDs that are only seconds old was rejected too, since a fast ID passes through
that window. A resent request that cannot be told from a new one does run; its first effects were lost with its outcome, so it applies once.

**Two key spaces instead of a flag.** A reported status is kept for good. With a "reported" flag in the outcome, the
sweep would have to read every outcome before deleting it, and step over the flagged ones in every pass. Instead a
status query copies the status to a second key space, which requests never read. Outcome keys start with the UUID's
time, so everything expired is one interval. An `ABORTED` fence may expire like any outcome, because the horizon then refuses the request.

An applied outcome is 31 bytes of key and 11 of value, before the store's prefix compression.

**The fingerprint covers the statement and the bound values, not the command.** Hashing the command is simpler and
wrong: it differs between retries after `now()` or a schema change. The statement is hashed through the text form of
its syntax tree, so a release that changes those records turns a retry across the upgrade into a "different statement"
error. It is still not applied twice, and the status query still answers.

**A sweep, not a compaction filter** ([reclamation](reclamation.md)), until [release 0.7.0](local-expiry.md). A filter would delete at different times on different replicas, by the local
clock, and the scrub would report the difference. The sweep submits commands, which judge expiry by the commit
timestamp. It uses point deletions, and an interval deletion only for 64 adjacent rows or more, on the
expectation (not measured) that millions of small range tombstones would slow reads.

**The scope of a UUID is a token, not the cluster.** The first interface said that the same UUID with a different statement is an
error. That holds whenever the two requests share a token. For disjoint tokens, both would have to meet at one more token, derived
from the UUID, so every request with an ID would span two ranges. Measured in the simulator, with 1,000 sequential writes through a
replica, six nodes, and 0.3 ms for a round trip with its sync:

| | One token | With a token on other replicas |
|---|---|---|
| Messages per write, background included | 7.5 | 30.8 |
| Latency, all nodes up | 377 µs | 416 µs |
| One zone down: messages, latency | 6.2, 479 µs | 36.1, 786 µs |
| One zone down: writes on the slow path | 0 | 1,000 |

A request would also fail when either of two ranges has no majority, and a batch on a hot row would carry a token per request. Reuse on
disjoint tokens cannot apply one request twice or give a status two answers, because a transaction ID names its token and a retry has
the same tokens. The check would only report a bug in a client's ID generator, so it was not built, and the docs state the scope.

## The cost of an ID on every write

The row cache keeps only the highest outcome key of a token, so a newer ID is known to be absent without a read. `bin/benchmark --cores 2 --players 100000 --rtt-ms 1 load request-ids`,
one run of 10 s each under a profiler: 171,000 ops/s at 32.5 µs without IDs, and 135,000 at 41 µs with them. Of the 8.5 µs, the write buffer takes 1.5, flushes 1.0, and the read
of the outcome 1.6. That includes 0.9 for Bloom filters, which answer when the cache cannot, as for an ID that arrives after a newer one. The rest is spread out. Each outcome is a new row that no later write replaces, so a further
gain needs several outcomes in one row, which was not tried.

With data 16 times the storage memory, most tokens are not cached, and the Bloom filters for outcomes took 2.3% of the CPU time in one profile. A filter that is not in memory would cost a file read. Each loop therefore stores the highest time of
its flushed outcomes with the table index, and a newer ID is absent without either. One client with a fast clock sends all IDs back to the filters until its lead has passed.
In that profile the larger costs were not those of IDs: submitting reads took 12%, and compactions 11%.
