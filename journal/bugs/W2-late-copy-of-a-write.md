# W2: the late copy of a resent write undid a later write

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** The Node.js Mapper wrote 100 and then 250 while one node was paused, or one TCP stream stalled. Afterwards 9 of 30 wallets held 100.
- **Cause.** Drivers resend plain writes, because in Cassandra the older timestamp loses. Rondo discarded that timestamp, and ran the first copy late.
- **Tests.** `ResentWriteTest`, `SweeperTest.deletesWriteReceiptsAfterAnHour`, `SheddingPolicyTest.nodeRefusesItsBacklogAfterALongPauseEvenInAnIdleCluster`.

## Fix

Each write without a request ID stores a receipt in its first token, under a hash of the statement, its values and the driver's client ID. The Python driver has no such ID, and
keeps one timestamp for all copies, so that is part of its hash. Java driver 4 generates one for each copy, so its receipt holds the highest.
A write whose timestamp is not above its receipt's may be a copy, unless the same connection repeats that timestamp. It runs only if its rows are as the other copy left them, or if its condition fails. Otherwise it gets an error. So does a condition that failed and has become true, since a tester (a model) took a lock that way after its TTL.

Timestamps of different clients are never ordered, and none is compared with a node's clock. The sweep deletes a receipt after an hour, and a node that was paused for 10 minutes refuses its backlog.

The copy of a conditional write that was applied gets `WriteTimeout`. It used to be answered "not applied". So does any other whose effect or result depends on stored values,
since a tester (a model) lost an item to a repeated move through `LET`.

### Copies with a higher timestamp

Java driver 4 renews the timestamp when it resends after a closed connection, also at its defaults, and so do its and gocql's speculative executions. A tester (a model) sold items twice that way.
Such a copy exists only if the driver lacked the first response when it made it. If it would undo a write, two checks tell it from a new, equal write:

1. The receipt names its coordinator and connection. That node is asked whether it has sent the response, on a connection that has not been aborted. If not, or without an answer
   in 1 s, the write gets `WriteTimeout`. A node that stops after draining its clients tells its peers so, and causes no such error.
2. The driver may have had the response since. So the write gets `UNPREPARED`, after which both drivers resend only if they still wait, whatever their retry policy.

A tester (a model) deadlocked the Java driver's throttler that way, since each `PREPARE` needs a permit. So a connection has at most four such writes outstanding. The others, and unprepared
ones, get a `ReadTimeout` that the default policy retries on the same node. The tester also failed repeated writes with one broken link, so other nodes now relay the question.

gocql has no client ID, so its IP address takes that place. A first version kept the right to retry for one connection only. The executions of one request then cancelled each other's,
looked like concurrent writers, and 20 of 1,249 reads were wrong.

On three real nodes, with speculation after 2 ms and each node paused for 30 ms in turn, eight clients each wrote a row and read it back for 6 s. Wrong reads, in one run each:

| | Before | After |
|---|---|---|
| gocql, rising values | 19 of 2,478 | 0 of 2,509 |
| gocql, two alternating values | 8 of 2,519 | 0 of 1,301 |
| Java, prepared, two alternating values | 2 of 3,086 | 0 of 1,482 |

The tester's script sold 18 items twice before, and none in two runs after. Tests: `ResentWriteTest`, `ResponseCheckTest`.

### Gaps that testers (models) found in the receipts

| Copy | Cause | Fix |
|---|---|---|
| Of a Node.js batch | That driver renews its timestamp after `UNPREPARED`. Leaving the timestamp out of the hash hid copies behind equal batches. | The connection remembers the first timestamp. |
| Of such a batch, sent to another node with the renewed timestamp | Only the first timestamp had a receipt. | It stores one for both. |
| Of a gocql batch | After `UNPREPARED`, gocql resends a batch even if it has abandoned it. | One that is 250 ms late, both by the receipt and by its connection's fastest frame, gets a `ReadTimeout` that gocql does not retry. Testers (models) showed that the receipt alone fails clients with skewed clocks at one address, and the connection alone those that set timestamps. |
| Of a write with a TTL | An expiry changes no stored byte, so the copy revived the row. | A late copy that starts a TTL is refused. |
| Of a batch with a generated partition key | Each copy had another first token. | Such a batch stores a receipt in each token. |
| Of a write that calls `uuid()` or `now()` | It counted as repeatable, and added a second element to a map. | It gets `WriteTimeout`. If all of its partition keys are generated, it still applies twice. |
| Of a winning CAS, with another timestamp | Its condition failed before the response was checked. | The check comes first. |
| After the coordinator's restart | The new process reported every response as sent. | Only a peer that knows of a drain does. |
| Of a retry with the application's timestamp | The retry stored no receipt. | It does, unless its timestamp is below the receipt's. |
| Behind a refused one | Any lower timestamp on that connection counted as the application's, but threads reorder frames. | Only one that is lower by 250 ms does. `timestampsThatDoNotAdvanceAreRefusedAtMostOnce` therefore steps back by 1 s, not 1 µs. |
| None: equal writes of gocql in one microsecond | They were taken for copies, and got `WriteTimeout`. | They get `UNPREPARED`, and are resent. |

## Rejected on paper

| Design | Reason |
|---|---|
| Refuse a frame that was long in transit, judged by the connection's earlier timestamps | An idle connection has none. A resend after a closed connection can follow within milliseconds. |
| Answer every suspected copy with `ReadTimeout`, which the default policy retries only on a first attempt | It needs no question to a peer, but fails each repeated write under other policies. |
| Acknowledge a copy without applying it | If the application sets timestamps, a new write would be dropped silently. |
| Refuse any write below the client's highest timestamp on the token | It refuses concurrent writes of one session to one partition. |

## What remains

- The coordinator has sent the response, the connection stays open on its side, and the driver never gets it. The resend is then the same frame, in the same state of every node, as a new
  write after a response that did arrive. Only a request ID tells them apart.
- An unprepared statement of Java, or a batch of gocql, cannot be answered with `UNPREPARED`. Its speculative execution is refused only if it commits twice its delay after the first, or 250 ms late. In the run above, 1 of 9,564 such reads was wrong.
- If one client sends the same statement and values concurrently, a copy is recognized only once it is 250 ms late, and only the last write's response is checked.
  Otherwise threads that overtake each other would starve.
- If Node.js abandons a batch that got `UNPREPARED`, the next equal batch on that connection can get `WriteTimeout`.
- Counter updates have a receipt only from [Python](W64-resent-counter-update.md). Other drivers resend one only if the application wrongly marks it as idempotent.
- A copy from Java or gocql runs again if its rows are unchanged and the first response was sent. A tester (a model) marked a swap as idempotent, and speculation swapped twice.
  Refusing that would make every repeated `v = v + 1` of a correct application depend on a resend.
- gocql takes a batch's timestamp after it has waited for a `PREPARE`, even if it has abandoned the batch meanwhile. That frame is a new write in every respect. A late batch also passes if it is its connection's first write, since it then equals one of a slow clock (`batchOfGocqlWithASlowClockIsResent`). Test: `abandonedBatchOfGocqlThatDoesNotAppearLateUndoesNothing`.
- A Node.js batch that gets `UNPREPARED` from three nodes in turn has four timestamps. If the first two connections stall, the first copy shares no receipt with the third. Test: `batchOfNodeJsThatTwoStalledNodesHadToPrepareUndoesNothing`.
- Until every node runs 0.6.0, there are no receipts.

## Cost

The main job's peak fell by a third with the first fixes of 0.6.0, and [further since](../figures-of-0.6.0.md). The receipts are the likely cause: trades, which have none, did not slow down. They were not measured alone.

A new command tag and key space. Each such write reads and stores one more row of 53 bytes, for an hour and until the sweep reaches it, and hashes the rows that it names.
It allocates about 6 KB instead of under 2.8 KB, and the two budgets of `StatementAllocationTest` were raised for that. An application that repeats a write with a timestamp
of its own that does not advance can get one error on each connection.

A write of Java or gocql that repeats an earlier one on another connection, after its rows have changed, takes up to three rounds and a question to a peer. Clients that alternate
between two values got 0.25 to 0.6 of their former rate. After a crash, each such write gets one `WriteTimeout`. A Java client can still see errors if its retry policy
ignores `ReadTimeout`, if its throttler has under four permits for each connection, or if it [cannot prepare the statement again](U32-repeated-writes-get-errors.md).

A gocql client whose clock has fallen behind since it connected can get `ReadTimeout` for batches that another client at its address also sends: 11 of 60 in a tester's (a model's) run.

With speculative execution, the error of a second copy overtook the first copy's success, for 47 of 62,503 writes of Node.js in a tester's (a model's) run.
The error now waits until the first copy is answered.

## Release 0.7.0

The [history](../write-histories.md) has replaced the receipts. It also stops a Java resend after a loss that the node never saw. [The manual](../../docs/clients.md#writes-without-a-request-id) lists what remains.
