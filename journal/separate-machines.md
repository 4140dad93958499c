# Runs on separate machines

## Problem

One machine shares a clock, a page cache and a disk between its nodes. It cannot show power loss, a data set that exceeds memory, or a
ring of 300 nodes. [Performance](../docs/performance.md#separate-machines) has the figures of these runs. This entry has what they
changed and what they left unexplained.

## Findings that changed the code

- **Decommission closed connections with requests in flight.** Shrinking from 12 nodes to 3 under load gave 72 connection errors. After
  the fix, three removals on one machine gave none. The run with 10 GB on each node was not repeated.
- **A restarted node missed committed transactions.** The reply to a restart notice listed only undecided transactions. A campaign
  of 100,000 simulator seeds found it; campaigns of 10,000 had passed. The reply now has committed transactions and the watermark. The
  patch `restart-notice-returns-only-undecided` keeps the bug, and a scenario detects it.
- **A barrier's delay multiplied an outdated timeout by the replica's rank.** The same campaign found a seed whose journal exceeded its
  bound. The timeout alone now bounds the delay.

## Unexplained

- **Growing from 300 to 330 nodes gave about 33,000 timeouts and `Unavailable` errors in 30 s**, concentrated on the joiners once they
  became active. Each had one core, a cold JVM and about 80 new peers. No profile was taken, so warm-up is only a guess. Next: profile a
  joiner on 4 cores, and open its peer connections before it is announced to drivers.
- **A cold start with 14 GB of rows and 1.6 GB of memory gave 852 `Overloaded` errors in its first 26 s.** The load began with
  empty caches. The per-second lines add up to 1,012; the difference was not traced.
- **Two `verify` runs failed the availability check, with no wrong answer.** `majority --seed 100` left 1.3% of requests unserved
  after paused nodes resumed; the limit is 1%. It passed at `3d1aac5`, but a seed does not fix real processes' timing. `trade --seed 2 --rate 1500` failed the same check and was not diagnosed.
- **Two of 100,000 ring-change seeds never settle.** In 75156, a new node's only other seed is decommissioned before it registers. In
  94514, a node is removed while it is down, and restarts after the ring has been replaced; it keeps running. Next: decide whether the
  nodes or the simulator must supply a live address.
