# The garbage collector

## Problem

A node keeps two or three seconds of transactions in memory, about 150 MB at peak, and allocates about 3.6 KB per
operation. With the JVM's default, G1, each young collection copied that state and paused for 15 to 25 ms, every three
seconds. That alone is above the p99 that we aim for.

## Options

One run each of the main job on the `baseline` commit: 3 nodes of 4 cores, 100,000 players, 1,024 requests in flight,
15 s of warm-up. That is too short for the JIT compiler, so compare the rows only with each other. The last column is from
5 s at 20,000 operations a second, in which G1 rarely collects.

| Collector | ops/s | CPU µs/op | CAS p99 at 20,000/s (ms) |
|---|---|---|---|
| G1, growing heap | 151,000 | 73 | 3.4 |
| G1, 4 GB touched, huge pages | 151,000 | 71 | 2.9 |
| ZGC, 4 GB touched | 153,000 | 71 | 2.5 |
| Shenandoah, 4 GB touched, huge pages | 166,000 | 67 | 3.4 |
| Shenandoah, generational | 164,000 | 69 | 3.5 |

A wrong guess: a pointer chase showed 170 to 200 ns per cache miss on these virtual machines, so a young generation that
fits the cache looked promising. Serial with 48 MB did 96,000 operations a second on 3 nodes of 2 cores, against 124,000
for ZGC, and paused for 3 to 5 ms six times a second.

## Choice

ZGC was the default for a few commits. Its heap is shared memory, which gets no huge pages on a stock kernel, and touching
2 GB took over 10 s on a virtual machine. A restart has to be faster than that, and an untouched heap moved the page faults
into requests. Shenandoah uses anonymous huge pages and compressed pointers. Its cost: Oracle's own JDK builds lack it.

[The hot path](hot-path.md) has the later changes to the collector's options, and [cold JVMs](warm-up.md) the heap's size.

## A second look

One run each on warm clusters, with the inlining limits. Peaks are side by side with Shenandoah, unless marked; pauses and p99 are from a busier machine.

| Collector | CPU µs/op, against Shenandoah's | Pauses at 110,000 ops/s (ms) | CAS p99 there (ms) |
|---|---|---|---|
| Shenandoah | | mostly under 1 | 11 |
| G1, young generation of 256 MB, no aging | 41 against 48 | | |
| G1, 128 MB, one aging | 42, against ZGC's 45 | 11 to 18 | 39 |
| G1, 64 MB, no aging | 49 against 47 | 8 to 14 | 26 |
| G1, pause goal of 5 ms | | 5 to 12 | fell behind |
| Shenandoah, generational | 49 against 46 | | |

G1 saves up to 14% of the CPU time, but copies the retained transactions in its pauses, so Shenandoah stays. It could win if applied transactions were kept in
arrays of primitives. A wrong guess: that the collector's pacer causes the slow seconds. Its statistics showed no delay in 26 intervals, with the default slack or 90%.

## After the flat engine: G1

With applied transactions in arrays of primitives and the write buffers outside the heap, a young collection copies a few MB. Three clusters of one core a node ran at
the same time, with 2 GB heaps, 20,000 players and 1,024 requests in flight, for 25 and 30 s. An operation allocated 5.8 KB.

| Options | CPU µs/op in two runs | CAS p99 at the peak (ms) |
|---|---|---|
| Shenandoah | 38.7; 30.9 | 64; 49 |
| G1 with one aging: 1 GB of young generation; a pause goal of 20 ms | 35.2; 28.5 | 51; 41 |
| Parallel with one aging | 26.2 in the second | 36 |
| Shenandoah, with the JIT compiler's default inlining | 38.1 in the first | 61 |

On nodes of 2 cores with 4 GB, at 75,000 ops/s, for 30 s each, one after the other:

| Collector | CAS p50 / p99 / p99.9 (ms) | Collections |
|---|---|---|
| Shenandoah | 4.4 / 20 / 98 | 280 ms of concurrent work on the loops' cores, every 19 s |
| G1 with a pause goal of 40 ms | 3.5 / 16 / 36 | A pause of 7 to 12 ms, every 9 s |

Their peaks, taken one after the other for 8 s, disagreed with the first table: 25.6 µs on the long-running Shenandoah cluster, and 27.3 on the new G1 one.
With values of 2 MB, G1's longest pause was 17 ms in a 4 GB heap. In 1 GB, both collectors had pauses of 100 to 170 ms.

G1 is now the default. Parallel is cheaper still, but it bounds no pause: an overloaded node holds hundreds of MB of pending requests, and its old generation is only ever collected
in a full pause. Default inlining gained 2%, and took 68 s instead of 21 to reach 90% of the peak, so the limits stay.
