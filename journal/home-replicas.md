# Caching each token on one replica

## Problem

Drivers spread a token's requests over its replicas, so all three cached the same rows. At [15 GB a node](large-data.md), the online players take 1.7 GB of cache, and a node has 1.0 GB.
Even [cheap misses](cache-misses.md) then took 37% of the CPU, and one disk read for each operation.

## Options

| Option | Result |
|---|---|
| The client prefers one replica | Free, but stock drivers do not do it. Not built. |
| Forward the read, as a non-replica does | A second round trip, for the home's probe. Not built. |
| **Attach the sender's dependencies to the probe** | Chosen. The same two messages, and the reply carries the rows. |

The sender takes its dependencies after the client's request has arrived, under the conditions of any answer to a probe, and the home counts them only in the same epoch. So they are as good as an answer to the home's own probe.
The planted bug `read-delegated-without-dependencies` omits them. A write needed no new message: a coordinator could already have any replica send the rows with its vote.

No request depends on the home. A read that times out repeats an ordinary probe, and a write reads locally at its commit. At peak that was 14% of the writes, mostly those on which the home missed too.
Waiting for it would save an estimated 2% of the CPU, and put its disk into every write's latency.

## Steps

Each row adds to the previous one. Single runs at peak, while the engine changed too, and intervals of one run differ by 20%.

| Step | Disk reads an operation | Thousand ops/s |
|---|---|---|
| Every replica caches | 1.0 | 50 to 62 |
| Delegate tokens of which nothing is cached; evict by a use bit | 0.55 | 47 to 56 |
| Delegate every span that is not cached | about 0.6, still falling | 38 to 47, after a minute at 6 to 13 |
| Do so from the start if the rows cannot fit; load a token whole at its second miss | 0.46 | 48 to 69 |

- The first rule leaked: after one late reply a replica had a row of the token, and served all of it from then on. It delegated 31% of the reads, where 67% were expected.
- Until the cache was full, every replica loaded every token whole, offline ones too. That saturated the nodes for a minute, with timeouts, and filled the caches with the wrong tokens.
- The cache used to copy a block to the new end once it was in the oldest third, which left the old copy in the ring. It now moves a used block when it is about to be overwritten. That was not measured alone.

**The gain is half of the disk reads, and no measurable throughput.** A fifth was expected. These machines were bound by their CPUs, which also carry their network, and the rows now cross it. It is kept
because cloud disks limit reads long before that, and because a node can cache three times as many online players.

## Costs

Up to two thirds of the rows that clients read cross between zones once more. A node whose online rows would fit its own cache delegates too, if its files are four times that cache. Telling the two cases apart by
the share of blocks that survive a turn of the cache was considered, but a slow turn makes nearly all of them survive.
