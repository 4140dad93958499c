# One request pipeline with one deadline

## Problem

A design review of release 0.6.0, by a model, found that following a request took 60 steps between files, and that 40 of them returned to a file already visited. `Execution` had 30 methods.
21 had defaults, which the simulator inherited, so it never ran the protection against resent writes. A getter marked a write as submitted.

Each queue also started its own timeout: 1 s in the intake, 1 s for a low-priority job, 1 s in routing and 1 s in the engine. The Java driver gives up after 2 s.

## Structure

| Option | Result |
|---|---|
| A chain of futures | Rejected without a prototype: it allocates for every stage of every request. |
| Stages that call the next one | Rejected: the order is then spread over all of them. |
| Stages that return a `Transition` to one loop | **Chosen.** The common transitions are constants, so only a request that waits allocates one. |

A restart replaces the `Attempt`, where it used to reset five fields. The attempt is also its plan's `Database`. That gives every call the deadline, and marks a write as submitted when it is.
Plans see four small interfaces without defaults: `Caller`, `ClusterMetadata`, `CostMeter` and `MemoryMeter`.

## Deadline

The native protocol does not carry the client's timeout, so the node must choose one.

| Option | Result |
|---|---|
| A fixed time from arrival to response | Rejected: scans, large writes and schema changes take longer, and succeed today. |
| The default timeout of each driver | Rejected: a Java client that has raised its timeout would lose its large reads. |
| Backdating the arrival in the engine | Rejected: the failure detector counts from the arrival, and would report a lost majority too early. |
| One limit on all waits in queues before the first call of the database has started | **Chosen.** |

- The limit is `request_timeout_ms`, so a write starts within 1.5 s and has its response within 2 s. A cheap request that waited for longer than that in several queues could succeed before, and is now refused.
- The engine keeps its own cap of two thirds of the timeout, because that is still its defence against overload.
- The intake starts the newest request first once the oldest has a third of its time left. If it did so only after its own first refusal, routing could refuse the excess, and a standing queue of 1.5 s would never end. This is reasoned, not measured.
- Expensive reads keep their further 5 s, so the Java driver can still time out first (K23).

## Cost

The `main` of `StatementAllocationTest`, on four cores of a busy machine, in two alternating runs. It includes an in-memory database, and no routing or engine.

| | Point read | Repeated write |
|---|---|---|
| Before | 1,953 and 1,903 ns; 1,465 and 1,441 bytes | 4,935 and 4,469 ns; 5,666 and 5,642 bytes |
| The pipeline alone | 1,865 and 2,050 ns; 1,545 and 1,489 bytes | 4,536 and 4,616 ns; 5,714 and 5,690 bytes |

The times are equal within their noise. Five objects in place of one cost 48 bytes. A response without a transition object, a smaller `Deadline` and a key prefix without a reader then brought the read to 1,473 bytes, measured with other changes in between.

## Not done

Read options still travel as marker spans (`BoundedQuery`, `SizeQuery`). They are part of the messages that release 0.6.0 reads.
