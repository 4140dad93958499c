# Conflicts among single commands

## Problem

A command that shared a token with another of its loop was blocked, and four blocked commands stopped the loop's others. Over round trips of 300 ms that was the limit ([U147](bugs/U147-trades-over-long-round-trips.md)).
Blocking saw only one coordinator, so it did not bound a chain through many. And 6,000 clients among 2,000 players got a third of the rate of 300 clients.

Counters for each second showed why. Hundreds of small groups formed, whose batches bypassed the window and conflicted with each other. A transaction then waited 150 to 460 ms for its dependencies instead of 2.
Single commands alone are fast, and so is one group. Only the state in between is slow, so a load must either avoid it or leave it at once.

## Options

Three nodes of two loops and `bench --direct` shared 4 CPUs, 1 ms apart, with 6,000 clients. Cells are thousands of trades a second and errors, in one run of 3 or 4 s. The [variants](patches/contention-variants.patch) were switched in one running cluster.

| Variant | 900 players | 1,600 | 2,000 |
|---|---|---|---|
| No blocking; a conflict takes 8 slots of the window; the old detector | 16.6 | | 8.0 (321) |
| The same with blocking that stops no other command | | | 5.2 (5,690) |
| The detector examines 32 commands, not 512; 32 slots | 9.9 (2,308) | | 11.3 |
| Thresholds scale with the commands examined; a large component marks its shared tokens | 7.8 (6) | | 6.8 (648) |
| It marks all its tokens | 15.9 | | 10.2 |
| That, and a wait marks tokens only above the measured timeout, not above 10 ms; 16 slots | 16.9 | 8.5 (1,487) | 12.8 |
| That, and a small component suffices once it touches a contended token | | 2.2 (9,201) | 10.2 (904) |
| That, and it marks the tokens of all commands examined | | 14.9 | 15.3 |

The last variant merged unrelated groups, and groups do not split while they are in use. `verify --scenario index-ring` then left 14,057 requests unserved. The chosen one leaves out the commands of other groups, and left 678.

| Players, clients | Before | Chosen |
|---|---|---|
| 900, 300 | 7.1 | 7.3 |
| 900, 6,000 | 13.4 | 14.1 |
| 2,000, 6,000 | 4.0 (4,763) | 13.6 |
| 3,000, 6,000 | 7.5 (1,639) | **7.7 (1,904)** |
| 5,000, 6,000 | 11.4 | 12.3 |
| 20,000 Zipf, 3,000 | 8.4 | 14.0 |

Each cell is one run, and other work changed the machine's speed. The slow state remains near 3,000 players, where marking 512 commands covers too few tokens.

## Yielding

Without blocking, the onset of contention on slow links failed three to six times as many trades. A single command therefore yields if its votes show a chain of two or more that would take 150 ms: it is invalidated, and joins the batches.
That uses the existing invalidation, so voting is unchanged. Failures in six seeds of [`ContentionMatrix`](scripts/ContentionMatrix.java), with the one-way delay in each name:

| Load | Before | No blocking | With yielding |
|---|---|---|---|
| `group-60ms`, of 2,400 | 84 | 564 | 30 |
| `group-120ms` | 485 | 1,598 | 328 |
| `new-groups-80ms` | 483 | 1,870 | 255 |
| `200-players-75ms`, of 6,000 | 1 | 0 | **21** |
| `U147`: p99 in ms | 791 | 325 | 301 |
| `burst-6`: p99 in ms | 693 | 896 | 336 |
| `slow-cpus`: recoveries | 105 | 172 | **200** |

The middle column had a shorter warm-up. Yielding at the first dependency was worse in every load. On round trips of 300 ms it failed trades that would have committed, so a command yields only if it has the time.

## Bursts and cold nodes

Twelve nodes of the small profile on 4 CPUs got four bursts of 2,000 trades among 200 players. In the first, on cold nodes, **259** succeeded. The other three succeeded whole, with 0, 3 and 0 recoveries.
Thirty such nodes counted 4 refusals, 15 timeouts and 10 `Unavailable` from their start through a preload of 20,000 players and 2 s of trades. That is one run, and the older build was not run beside it. A higher `minCredit` remains untried.

## Smaller causes

Neither was measured alone.

- A forwarded command that expired at its preferred coordinator returned just before its own deadline, and its sender proposed it. An overloaded group thus gained a link for each node.
- A batch ended at 32 snapshots, whatever its budget, which limited a group to about 100 a second on slow nodes.

## Size

The 21 classes of admission had 2,647 lines. `CommandWindow`, the claims and the blocked commands are gone, and yielding is new. The goal of 2,000 lines is not met.
Forwarding has 510 lines, and the prediction of large writes about 130. Credits count requests and not bytes, so they do not replace it.
