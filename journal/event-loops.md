# Event loops and the peer transport

## Problem

A system call costs several microseconds and waking an idle core about 30, against a budget of 30 µs for a whole
operation on three replicas. So both must be shared by many operations, without a timer that would add latency.

## Design

Netty's stock loop runs tasks in its own order, and logs and ignores their exceptions. Rondo drives a
`ManualIoEventLoop` from its own thread instead: read the sockets, run the queued tasks, poll the engine, wake other
loops, write. An exception from an engine then ends the process.

- A hand-off enters the other loop's queue at once, but the wake-up waits for the end of the iteration. A busy receiver
  sees it without delay, and an idle one costs one wake-up for the whole batch.
- Answers go back to the submitting loop as tasks, so client code never runs inside an engine.
- Two loops that talk to each other share one connection, so that TCP acknowledgements can travel with replies.
- Membership, the acceptors and HTTP run on a separate control loop, because membership syncs files.

None of these four was measured by itself.

**A wrong guess.** The first version ran at most 2,048 tasks from other loops in an iteration, to keep iterations short,
but all of the loop's own. In a recovery storm on starved CPUs, one node held 61,600 queued cross-loop messages, near the
limit of 65,536. The cap was not the storm's cause, but it favoured a loop's own input over everyone else's. Now an
iteration runs all that was queued when it began, from every queue.

## epoll, io_uring and TLS

Three clusters of 3 nodes with 2 loops each ran side by side, and took turns under `bench --workload diorama` with 5,000
players, after 45 s of warm-up. The 32-CPU machine was shared, with a load average of 47 to 120, so only CPU time says
anything, and not much. The io_uring variant replaced only the channel classes in `Sockets`, with Netty's default
ring settings. TLS is the JDK's, on all ports, with login.

| Server CPU in µs per operation, three runs | epoll | io_uring | epoll with TLS |
|---|---|---|---|
| 15,000 operations per second, 6 s | 250, 220, 244 | 259, 257, 246 | 282, 264, 281 |
| Closed loop with 768 in flight, 5 s | 65, 48, 47 | 50, 53, 44 | 67, 56, 54 |

io_uring is within the noise of epoll, and many container runtimes block it, so Rondo uses epoll. TLS costs about 15%
more CPU. At low load an operation costs five times as much as at saturation, because little is batched.

## The small profile

An idle node of a 12-node cluster used 1.15% of a core in its first minute and 0.74% later. The control loop accounted for
0.53 points, with 25 wake-ups a second, of which 10 were the sweeper's timer finding nothing to do. The small profile
now sweeps every 3 s. After that change, a node of a 66-node cluster that had served load measured 0.77%, with 17
wake-ups a second on the control loop, 143 MB resident and 5 MB of disk. The build unpacks RocksDB's native library
once, since otherwise each node writes and maps its own copy.

## Second pass

The machine and the method are those of [the direct journal](direct-journal.md). With the loops writing the journal, all system calls are 10% of a node's profile
at the peak, 2.9 of 28.9 µs an operation. At 75,000 ops/s they are 33%: sends 16, sleeping 6, the journal's submissions 5 and receives 5. Netty's own code
around a send is about 4% of the send. So a transport of our own would gain little, and the cost below the peak is the number of iterations.

| Change | Its own gain | Kept |
|---|---|---|
| The receiver holds a frame for the injected delay | CAS p50 at 60,000 ops/s: 6.6; 19; 9.5; 5.3 ms before, 6.7; 8.0; 12; 4.1 after. No CPU time. | yes |
| A timer slack of 1 µs instead of 50 | Not measured alone. It shortens each injected delay and each pause of the pacer by up to 50 µs. | yes |
| Messages are encoded into their link's buffer | Not measured alone | yes |

**The first two make the injected round trip closer to its nominal value. That part of a comparison with 0.4.0 is no gain on a real network.**

Medians of five or six alternating seconds, as CAS p50 / p99 in ms. The busy process stands in for a compaction.

| Setting | 75,000 ops/s | 50,000 ops/s on uniform keys, beside a busy process |
|---|---|---|
| Unchanged | 3.7 / 12 | 4.3 / 11 |
| Loops pinned | 3.9 / 11 | |
| Pinned, and iterations 150 µs apart instead of 300 | 3.7 / 32, with 19% more CPU time | |
| A 500 µs slice for the loops | | 4.2 / 11 |
| Background threads at nice 7 | | 3.9 / 10 |
| Both | 3.9 / 12 | 4.1 / 8.8 |
| Both, and pinned | 4.4 / 14 | 3.3 / 8.4 |

At 60,000 ops/s, an operation took 85 µs without pacing, 77 with the pacer, and 68 with pacing always on. The latencies of that run were noise.

Pinning with both settings wins beside a busy thread, where the loops otherwise seem to share one core, and loses a little without one. It was not kept:
nice 7 leaves a compaction a sixth of a saturated core, and that was not measured with more data than memory. It is the next thing to try if compactions set the p99.

At 20,000 ops/s on nodes of 3 cores, CAS p50 / p99 was 2.0 / 7.3 ms with 4 loops, and 2.7 / 8.5 ms with 16. These were runs of 7 s, in which the generator's own
lag had a p99 of 2.3 ms. Several engines on one thread were not built.

**The tail below the peak is the hottest keys.** At 75,000 ops/s the p99 was three times the median in nearly every second, so stalls are not its cause.

| Rank of the player | Share of CAS | CAS p50 / p99 (ms) | Read p50 / p99 (ms) |
|---|---|---|---|
| 1 | 9% | 8.1 / 25 | 5.6 / 17 |
| 2 | 4% | 6.7 / 21 | 5.3 / 16 |
| 3 to 5 | 7% | 5.2 / 17 | 4.4 / 14 |
| Above 1,000 | 32% | 4.1 / 10 | 2.6 / 8.8 |

The table is from `bench --request-log` and [`scripts/latency-by-rank.py`](scripts/latency-by-rank.py).
