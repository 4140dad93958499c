# A definition travels once

## Problem

`Accept`, `Commit`, `Recover` and some promises repeated the commands of `PreAccept`, to every replica and in every ballot. A ballot was replaced after 500 ms at most.
So recovery never ended once a copy took longer than that ([X205](bugs/X205-large-write-on-a-slow-link.md)). In the [load simulator](load-simulator.md), a few writes of 15.7 MB at 100 Mbit/s left a quarter of
the other writes failing for the remaining 20 s of the load, and the cluster was not idle 200 s later. Batches paid too: `Accept` and `Commit` were 43% of the bytes of `market`.

## Options

| Option | Judgement |
|---|---|
| Delay ballots by the definition's size, as `TransferThrottle` did for several tokens | It assumes a bandwidth: 3 s for 15 MB on any link, and too little on a slower one. Every ballot still sends 2 × 2 copies. Not built. |
| A flag in `Promise` tells which replicas need the commands | It covers the `Accept` of recovery, but neither the slow path nor `Commit`. Not built. |
| The sender keeps each definition for a while, to answer queries | Seconds of large commands would stay on the heap. Not built. |
| **The output path omits the commands, and the receiver restores them** | One place for all four messages, and no rule changes. Chosen. |

## Design

Above 4 KiB, and from feature level 0.8, `Outbox` sends a definition without its commands. `DefinitionExchange` takes them from the receiver's transaction, proposal or recovery. If there are none:

- `Recover` and an invalidation go on without a definition, as they already did at a replica whose memory is full. Only votes and accepted timestamps need one.
- Any other message waits, like a delayed one, while the engine fetches the commands from one sender. That sender repeats a copy only after the receiver has answered a ping behind the last. A sender that is busy with the copy is as
  silent as a dead one, so the engine changes its source after 0.5 s, and then after as long as it has waited in all.

Ballots are thus small, but queues can still make them late. A ballot now waits for its answers as long as all before it have taken, unless pings show that the answers are lost or the epoch has changed. A preempted engine
yields for two to four times the round trip of the refusal.

## Results

In the simulator, the last small write fails 1 s after the large ones have ended, and the cluster becomes idle, also at 20 Mbit/s. With 6 s for a round trip, six competing replicas decide in 20 s; before, they had not after 120 s.

## What remains

A connection carries one message at a time. While it carries 15 MB, its peer counts as silent, and small writes of that event loop fail. An outcome can travel once from each replica that substitutes for its coordinator.
`TransferThrottle` keeps its delays of ballots and promises only for a cluster below feature level 0.8.
