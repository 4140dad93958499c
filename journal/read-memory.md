# Bounding the memory of reads

## Problem

Reads were bounded in count only. In release 0.4.0, 300 concurrent unpaged reads of a partition of 400,000 rows (a result of 32 MB) ended a node with a heap of 256 MiB
in `OutOfMemoryError` after 3.4 s. A node with 4 GiB had not finished them after 100 s. The size of a read is unknown until it has run.

The first reproduction failed to kill the node: equal reads of one token are merged and share their rows. Each read needs its own bound value.

## Options

| Option | Result |
|---|---|
| Reserve each read's limit before it starts | Not built. A limit of 8 MiB would allow 32 reads at a time, and a read of one row has no limit. |
| Only discard results past a limit | Not built alone. It is safe, but all the reading is wasted. |
| A first fetch of 64 KiB without a reservation, then reservations, oldest request first | Chosen. A small read touches no shared state. A read gives up its share before it asks for a larger one, so none waits while it holds memory. |

Reservations miss single large rows, and the reads that many coordinators forward to one replica. So two more bounds count real bytes: reader
threads return their reads unstarted while 8 MiB wait for the event loop, and results between loops are refused above a sixteenth of the heap.

## Results

`scripts/read-bursts.py HOST load part count scan point in`, on one of four nodes with 2 GiB heaps and two loops, on a busy machine. Each ran once, and no node failed.

| Burst | Reads | Answered | `Overloaded` | Time |
|---|---|---|---|---|
| The partition, unpaged | 300 | 10 | 290 | 7.2 s |
| Its `count(*)` | 300 | 15 | 285 | 5.8 s |
| An unpaged scan | 300 | 6 | 294 | 5.3 s |
| One row of 3 MB | 6,000 | 45 | 5,955 | 0.7 s |
| `IN` on two partitions of 40,000 rows | 300 | 30 | 270 | 6.7 s |

A read that has timed out still runs in the row store. After 36,000 concurrent reads of 5,000 rows (`mid`, through three nodes), the next reads timed out too.
These runs had a first fetch of 128 KiB, which was then halved for that reason.

The bounds hold only if a delivered result becomes unreachable. `ReadMemoryIT` later failed, because the row store keeps a finished read behind an older pending one, and
through its callback the routed request, which by then had a field for the result. The field is now cleared on delivery, and a reader thread counts each read at once, not each task.
