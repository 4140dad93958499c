# Where the engine departs from the model-checked protocol

The starting point was a written protocol with a model checker. Each change below was made to save bytes, syncs or code,
and is covered by the simulator, not by the model.

## One frontier instead of "last applied" plus "watermark"

The model keeps each token's last applied `TxnId` in storage, which costs a second put per write. Transactions apply in
timestamp order without gaps, so one timestamp describes a token's rows: the higher of its last applied transaction and
the watermark. A replica that is complete up to that watermark has everything below it. Dependencies, row labels and
predecessors all became this one value, and nothing is stored per token.

The put was also what protected against the row store being ahead of the journal after a crash. Instead, rows reach
RocksDB only after their journal record is synced.

## Committed dependencies collapse into the frontier

A replica that cannot apply, because it is catching up, would list every transaction of a hot token in every vote: about
3,000 at 1,000 batches a second and a 3 s watermark. It now lists the undecided ones and the highest committed one. Accord
needs that one to be durably committed, because its recovery infers from dependency sets. This recovery never does.

## Notices are per range, and name surviving transactions

A notice with the last durable sequence of every older incarnation and event loop grows with every restart. An evicted
transaction is never recovered from its votes, so it does not matter whether it is disowned. The notice is therefore computed
from the unevicted votes of the range, and is usually empty or has one element.

A wrong idea on the way: counting applied transactions as survivors, so that their vote records need not be kept. A
transaction whose vote was lost can still be recovered by others and applied here, and would then raise the threshold over
other lost votes.

## Replication of outcomes is a condition of completeness

The model retains a multi-shard outcome until a majority of every shard has it, as a separate eviction rule, and needs
snapshots to carry outcomes. Here a barrier does not pass such a transaction until it is replicated. Eviction has no special
case, and "no record" implies replication, also across range moves.

The model's rule "no record on one token, then a majority of promises, means invalid" stays limited to several tokens. For
one token it is wrong during a move: the new set can evict a transaction that two old replicas never saw decided.

## Decisions are not journaled

Only the quorum fast path's commit record is a decision that exists nowhere else. Losing any other is the same as never
having received it. A replica writes two records per transaction, its vote and the applied outcome.

## Applied outcomes leave the heap at once

At 120,000 writes a second, keeping definitions and rows until eviction would hold about 300 MB of medium-lived objects per
node. An applied entry keeps only a journal position, and a peer that asks is served from the journal. The same positions,
kept past eviction, are the catch-up log.

## Catch-up needs no storage snapshot

Considered: a RocksDB snapshot plus a buffered tail; copying only dirty tokens (20 times the bytes for a one-row write to a
20-row inventory); hints stored as rows. Chosen: writes are blind and idempotent, so a scan without a snapshot, interleaved in
any order with the outcomes applied since its start, converges. A journal catch-up is the same stream without the scan.

The hazard is an interrupted copy that resumes from a source that has applied less. The receiver would hold rows of a
transaction that it believes unapplied, and could execute it twice. So it keeps a durable bound above all that it ever
applied, and a source must be complete up to that bound.

## A barrier rules transactions out

What is below a replica's completeness, at or above its watermark, and not applied can never commit. The replica says
"invalid" instead of the model's "no record" for drained epochs, which ends the asker's wait in one step.

## Wrong: answering "invalid" without the reason

Ruling transactions out had a cost that the simulator's checks did not see, because every run still finished. A coordinator
whose clock was behind a remote range's completeness got `Invalidate`, learned no fence, and retried at once with the same
low timestamp. Nobody told the transaction's other tokens, where 1,100 dead transactions piled up and blocked trades for
20 s. The replica now sends the fence too, the coordinator broadcasts every invalidation, and a second retry waits 5 ms.

## Wrong: a notice reply with only the undecided transactions

The model's reply lists every witnessed transaction of the older incarnations. The engine left out the decided ones, on the
argument that a majority has witnessed those anyway. One simulator seed in 100,000 broke visibility. A proposes x and loses its
vote. C votes for a later y without knowing x. B and C recover x at `t0`, counting A's implicit yes. A restarts, hears nothing
of x, and votes for y, which commits on the votes of C and A without x. The argument missed that C's vote was older than its
acceptance. The reply now lists committed transactions too. It also carries the watermark, because the same holds once x is evicted.
