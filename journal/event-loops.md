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
