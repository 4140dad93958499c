# CPU per operation, and the tail below saturation

## Problem

The main job cost 42 to 48 µs of server CPU per operation, against a goal of 30. At half of the peak rate, the CAS p99 was
above 20 ms, against a goal of 10. Neither goal is met yet.

All figures here are from one shared 32-vCPU AMD EPYC guest with a load average of 30 to 80. Unless stated otherwise, the
job is `bench` with 100,000 players on 3 nodes of 4 cores.

## Roofline

A cache miss costs 170 to 200 ns on this machine, and a system call or a thread wake-up 10 to 40 µs. So 30 µs pays for about
160 misses on three replicas together, or for one or two wake-ups. A 10 s profile of one node at saturation, at 48 µs:

| Part | Share | µs per operation |
|---|---|---|
| Event loops: engine, row cache, CQL and codecs | 60% | 29 |
| Event loops: sockets | 7% | 3.5 |
| Compaction and flush, soon after the preload | 11% | 5 |
| Row writer, mostly the memtable's skip list | 9% | 4 |
| Journal write and sync | 5% | 2 |
| Collector | 4% | 2 |
| Lookups, JIT compiler and the rest | 4% | 2 |

RocksDB, the journal and the sockets take half of the goal. The rest is flat: no function of ours has more than 2.5% by
itself, and the largest are loads from objects that were last touched milliseconds or seconds earlier.

## Changes

Each row is its functions' samples as a share of the event loops' samples, in one profile before and one after all changes.
Untouched functions moved too (`Overlay.add` from 3.3 to 2.6), so a fall of a fifth is within the noise.

| Change | Functions | Before | After |
|---|---|---|---|
| New timers stay in a list, and only uncancelled ones enter the heap | `Scheduler` | 3.2 | 1.7 |
| The overlay drops whole buckets instead of searching for each key | `trimOverlay` | 2.2 | 1.0 |
| A transaction's ID is allocated next to its state | `TxnIndex` | 5.8 | 4.2 |
| | barrier replies | 2.0 | 1.1 |
| A token's frontier is three fields, not an object | frontier reads | 2.5 | 1.1 |
| The collector's control thread wakes every 10 ms, not 1 ms | that thread | 0.7 | 0.2 |

Three more JVM options changed, after a look at the collector's log:

- **No soft heap limit.** With a soft limit of 2 GB and a maximum of 4, the committed heap still reached 3,978 MB after 20 s of
  load. The limit only made cycles more frequent.
- **No uncommit.** Six minutes after its start, a node's heap was back at 2,048 MB, so its page faults would return.
- **No class unloading in ordinary cycles.** It took 66 ms of a 300 ms cycle. Scanning the code as roots takes about 20.

For all changes together, two clusters of 3 nodes with 2 cores ran at the same time, and then again with their CPUs swapped:
30,000 players, 2,048 in flight, 50 s of warm-up, 25 s measured. No answer was wrong.

| | Before (`f82ddd9`) | After (`6ce6176` with the options of `0282944`) |
|---|---|---|
| CPU µs per operation | 47.7, 47.9 | 39.1, 42.7 |
| Operations a second | 87,800, 88,500 | 104,200, 96,200 |
| p99 of all operations, ms | 77, 74 | 57, 63 |
| Collector cycles per node | 15, 14 | 9, 9 |
| Their concurrent time per node, s | 4.4 to 5.6 | 2.4 to 3.2 |

One run with 4 cores a node, not side by side and before the two heap options, gave 47.8 µs before and 48.3 after, at 170,000
and 210,000 operations a second. Runs at different times differ by more than these changes do.

## The tail

At 110,000 operations a second, 40% of the peak, the cores are already 80% busy. Batches are small, so socket calls, wake-ups
and journal syncs take over 40% of the CPU time. Any further work then makes threads queue for a core.

**The disk's interrupt.** We polled each thread's scheduler statistics, and listed the periods of over 25 ms in which an event
loop never slept. In a 16 s run they were all on one node, apart from one gap that every thread showed, and lasted up to
312 ms. That node owned the CPU that serves the virtual disk's only interrupt queue, where the syncs of all three nodes took
about a third of the time. With the node moved off that CPU, and at 130,000 operations a second, the longest period was 47 ms. The
CAS p99 was still 25 ms; most of the worse seconds held a collector cycle. A benchmark on one machine should keep nodes off that
CPU.

**Scheduling did not help.** One warm cluster at 80,000 operations a second changed its threads' settings every 3 s, in turn.
Figures are the median of the per-second CAS p99, in ms, from 9 and 15 samples.

| Setting | First run | Second run |
|---|---|---|
| Unchanged | 28 | 15 |
| Row writer, RocksDB and JIT threads 10 nice levels lower | 13 | 20 |
| The same, 4 levels lower | | 18 |
| Those threads as `SCHED_BATCH` with 20 ms slices | | 22 |
| A short slice for the journal thread | | 29 |
| Each loop pinned to a core | 19 | |
| Loops as `SCHED_BATCH` | 19 | |

The first run suggested that a lower priority halves the p99, and the second contradicted it. A low priority could also starve
the row writer at saturation. None was kept.

**Spacing the iterations is open.** A loop that sleeps until a least interval has passed since its last busy iteration makes
larger batches. In turns of 3 s, as above:

| CPU µs per operation | No spacing | 200 µs | 300 µs | 400 µs | 600 µs |
|---|---|---|---|---|---|
| 100,000 operations a second | 83 | 72 | | 61 | |
| 130,000 operations a second | 64 | | 54 | | 50 |

Other work on the same CPUs made the latencies of these runs meaningless. Spacing can add its interval to every hop, and
cannot raise the peak, so it was not kept. It deserves a trial on a quiet machine, applied only while a loop is busy.

## Not tried

Fewer copies of rows in CQL results, and fewer lambdas and queue hops per request, were each worth about 1% in the profile.
