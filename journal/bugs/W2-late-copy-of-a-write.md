# W2: the late copy of a resent write undid a later write

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** The Node.js Mapper wrote 100 and then 250 while one node was paused, or one TCP stream stalled. Afterwards 9 of 30 wallets held 100.
- **Cause.** Drivers resend plain writes, because in Cassandra the older timestamp loses. Rondo discarded that timestamp, and ran the first copy late.
- **Tests.** `ResentWriteTest`, `SweeperTest.deletesWriteReceiptsAfterAnHour`, `SheddingPolicyTest.nodeRefusesItsBacklogAfterALongPauseEvenInAnIdleCluster`.

## Fix

Each write without a request ID stores a receipt in its first token, under a hash of the statement, its values and the driver's client ID. The Python driver has no such ID, and
keeps one timestamp for all copies, so that is part of its hash. Java driver 4 generates one for each copy, so its receipt holds the highest. So does that of a Node.js batch:
the first version hashed its timestamp, and a tester (a model) showed that this driver renews it after `UNPREPARED`. Treating its single statements that way too hid a copy behind an equal write, as another showed.
A write whose timestamp is not above its receipt's may be a copy, unless the same connection repeats that timestamp. It runs only if its rows are as the other copy left them, or if its condition fails. Otherwise it gets an error. So does a condition that failed and has become true, since a tester (a model) took a lock that way after its TTL.

Timestamps of different clients are never ordered, and none is compared with a node's clock. The sweep deletes a receipt after an hour, and a node that was paused for 10 minutes refuses its backlog.

The copy of a conditional write that was applied gets `WriteTimeout`. It used to be answered "not applied". So does any other whose effect or result depends on stored values,
since a tester (a model) lost an item to a repeated move through `LET`.

## Rejected on paper

| Design | Reason |
|---|---|
| Refuse a frame that was long in transit, judged by the connection's earlier timestamps | An idle connection has none. A resend after a closed connection can follow within milliseconds. |
| Acknowledge a copy without applying it | If the application sets timestamps, a new write would be dropped silently. |
| Refuse any write below the client's highest timestamp on the token | It refuses concurrent writes of one session to one partition. |

## What remains

- Java driver 4 resends an idempotent write after a closed connection, also at its defaults. If the first copy ran and its response was lost, the resend has a higher timestamp and runs again.
  A tester (a model) sold 7 and 9 items twice that way, and 16 on 0.5.0. Not tried: the receipt names its coordinator, which is asked whether that connection is still open.
- With speculative execution in Java driver 4, the *first* execution can win and the second be late. It has a higher timestamp, so it is the same frame as a new, equal write that another thread
  sent at that moment. Refusing both is safe, but fails ordinary contended writes. A bound on transit time could narrow this, and was not tried.
- gocql renews the timestamp and sends no client ID. It resends nothing at its defaults.
- If one Java session has sent the same statement and values three times in a burst, a copy is recognized only once it is 250 ms late. Otherwise threads that overtake each other would get errors.
- Counter updates have no receipt, and can apply twice, as in Cassandra.
- A Node.js batch is recognized only once it is 250 ms late, if an equal batch ran in between. A new batch that an equal one overtakes by that much is refused.
- Until every node runs 0.6.0, there are no receipts.

## Cost

The main job's peak [fell by a third](../../docs/performance.md#cost-of-the-fixes-in-060). The receipts are the likely cause: trades, which have none, did not slow down. They were not measured alone.

A new command tag and key space. Each such write reads and stores one more row of 51 bytes, for an hour and until the sweep reaches it, and hashes the rows that it names.
It allocates about 6 KB instead of under 2.8 KB, and the two budgets of `StatementAllocationTest` were raised for that. An application that repeats a write with a timestamp
of its own that does not advance can get one error on each connection.

With speculative execution, a plain write to a contended row can get `WriteTimeout` with no fault: the second copy finds the row changed, and its error overtakes the first copy's success.
A tester (a model) saw that for 47 of 62,503 writes of Node.js on warm nodes and 387 of 26,594 on cold ones, and for none on 0.5.0 or without speculative execution.
