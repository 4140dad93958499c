# Watermark exceptions

## Problem

A transaction over two ranges is stuck when one of them loses its majority. It should block only its own tokens. It did more:

- No barrier passed it, so the healthy range evicted nothing. At a million transactions the event loop refused all writes, on every range.
- A later transaction on a blocked token and a free one committed, waited, and so blocked the free one. The block could spread over
  every token that trades connect.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Refuse writes only on the range that cannot evict | Still blocks 1/4,096 of all tokens per stuck transaction. |
| Exceptions that each replica keeps to itself | A replica that lags adopts the watermark without them, and evicts its promise. |
| Exceptions by transaction | A frontier is one timestamp per token, and later transactions of the token are stuck too. It would suit an outcome that is applied but not replicated, which does not block its token. But a copy replays outcomes in order, and could not include one old outcome alone. |
| Completeness and watermark become a timestamp per token: one value and a list of exceptions | Each token then runs the existing protocol, so no safety argument changes. |

## Wrong on paper: the watermark of each token is what a majority has reached

If three replicas each lack a different token, that watermark has no exception, none of them is current, and none can be the source
of a copy. Requiring one majority to cover the whole watermark is not enough either. A and B can raise it without exceptions while
B and C raise it further with one. If B then dies, A and C each lack something that the other has.

So watermarks must be ordered. The barrier's initiator chooses the exceptions, and a replica completes that bound exactly or not at
all. It counts toward a watermark with exceptions only by equality, and never again toward a lower one. Any two majorities share a
replica, whose bounds only rise.

## Checks

`StuckTransactionScenarioTest` has both failures. In 6,000 simulator seeds, 7,764 barriers completed with exceptions and 11,108 votes were
refused on blocked tokens. A probe reply grows by one byte.

On six processes with 16 ranges and 400 trades a second, a zone and one more node were killed with trades in flight. One of the survivors completed
about five barriers with exceptions a second, and held 1,041, 420, 426 and 252 transactions after 8, 16, 24 and 32 s. About 100
trades a second went on, none with a wrong answer. One run; the old code was not run for comparison.

## Before the barrier

A barrier passes a stuck transaction after 1 to 6 s. Until then each multi-token transaction on its token committed and got stuck too; with 18
contended accounts that blocked 17. Replicas now refuse those once the token has stalled for 100 ms. They measure the stall on their monotonic clock. The first
version compared the two transactions' timestamps, and one clock 300 ms ahead then failed a fifth of the writes on four contended tokens. A coordinator holds the token back only if a majority is out of reach.

| Option | Why not |
|---|---|
| Refuse when the other range is suspected | In a large cluster the replica has never spoken to that range's nodes. |
| Abort a committed transaction that waits | A replica that is now unreachable may have executed it. |
| Keep a multi-token transaction revocable until its rows arrive | This would close the last 100 ms. But the slow path must then announce "this timestamp or invalid" in a new message, dependency sets lose their pruning, and any recovery commits it anyway. Not built. |

Tokens with a transaction every few milliseconds still pass the block on within the 100 ms. [Deferred votes](admission.md#blocked-tokens) later closed most of that.
