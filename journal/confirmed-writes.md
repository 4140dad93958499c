# Forgetting only confirmed writes

## Problem

A [history](write-histories.md) challenged a write that was sent before the time up to which it had forgotten entries. A resend of the Java driver has a new timestamp, so it passed,
and applied twice after about 1,000 further writes to its partition. So did a Node.js batch that was prepared again. The receipts of 0.6.0 lasted an hour.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Challenge every Java write on a token that has forgotten within a minute | That is any token above four writes a second. |
| Nodes exchange their unacknowledged fingerprints | Every pair of nodes must talk, and one dead node causes a minute of challenges on all busy tokens. |
| A later write of the same connection releases an entry | A history grows with the number of connections. |
| A later write of the same coordinator releases it, and the rest goes to a Bloom filter | Chosen. It needs no message, and an overflow only raises the share of challenges. |

One idle connection would delay all confirmations of its coordinator. So a write that 64 acknowledged ones have overtaken is put into the filter directly.
gocql acknowledges nothing, so its forgotten speculative copies are still judged by the time at which they were sent.

The change's cost was not measured. It adds two lock operations to a Java write, and removes two. A search now compares eight entries at a time.

## Where the history's cost is

These are single runs of `bin/benchmark --rtt-ms 1 --train no load` before this change, with parts switched off in the source. CPU is in µs for an operation.
Both machines were noisy, so the figures only show where to look.

| Variant | Nodes of 1 core, 30,000 players | Nodes of 4 cores, 100,000 players (stolen CPU time) | Allocated, journaled bytes there |
|---|---|---|---|
| 0.5.0 | 40 | 50 (34%) | 5,800; 490 |
| No history | 52 | 41 (10%) | 6,600; 530 |
| No witness queries for failed conditions | 56 | 50 (2%); 46 (3%) | 9,300; 960 |
| Complete | 81, under the allocation profiler | 63 (23%); 55 (12%) | 9,400; 950 |

- **Below the peak, witness queries dominate.** Small nodes stay under the rate at which `EarlyWinnerQueries` stops. Each query wakes the control threads of two nodes, and the timer
  thread behind `completeOnTimeout` in `DriverView`, which alone took 5% of the CPU. The queries should travel in the engines' frames.
- **At the peak, the rows probably do.** Nodes of 4 cores sent only 200 to 350 queries a second. The history causes three quarters of the added allocation, and nearly all added journal bytes.
- Drops by claim ran at 236,000 to 288,000 a second in every variant, 0.5.0 included, which lost 42% of its CPU time. The earlier gap is still unexplained.

Three designs were rejected on paper. A third row between head and tail saves a third of the bytes, and adds a read. Deriving the head on each replica is no blind write, so a replay would need the old row.
A history in memory makes the execution differ after a restart or a copy.

## Speculative batches of gocql

Connections stalled for 50 ms in turn, while six goroutines wrote a row each by a speculative batch and read it back. Three alternating runs gave these wrong reads:

| | Run 1 | Run 2 | Run 3 | Total |
|---|---|---|---|---|
| 0.6.0 | 70 of 4,585 | 69 of 3,406 | 60 of 2,705 | 1.86% |
| Histories | 83 of 4,524 | 75 of 4,072 | 68 of 3,820 | 1.82% |

The totals are equal, but one of the four scenarios is weaker. With two alternating values and one client address, 0.6.0 had none in 1,104, and histories 34 in 2,603.
Acknowledging a delayed, overwritten batch without running it would drop writes whose timestamps the application sets, so it was not built. [W145](bugs/W145-speculative-batch-after-a-short-stall.md) has the later fix.
