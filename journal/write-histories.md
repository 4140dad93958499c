# Histories in place of receipts

## Problem

Release 0.6.0 recognized a driver's copies by a receipt: one new row for every write. That halved the main job's peak, a timed wait raised the CAS p99 from 3 to 27 ms, and a repeated lock took four round trips.
Valid writes failed without a fault, and copies with other bytes, another address or an unknown driver went unnoticed. [The manual](../docs/resends.md) describes the replacement.

## In the vote or in the execution

| | In the vote, from tables in memory | In the execution, from rows |
|---|---|---|
| Stored bytes | none | one small row for each written token |
| Restart, range move, copy, restore | each needs a way to carry the tables | nothing to add |
| Consensus | a second check on the slow path, and a rule for open proposals | unchanged |
| A suspected write on a hot row | invalidates its whole batch | affects only itself |
| A failed condition after an equal winner | needs the result, which the vote lacks | is known |

The execution was chosen on soundness. A model of the vote existed only for two copies on one row, without batches, forgetting, restarts or moves. In a drop by read-then-CAS nearly every batch has equal writes,
so nearly every batch would be refused. **The vote was not built, so its cost was not measured.** It is the design most likely to remove the remaining cost, since most of that is the extra row.

## The shape of the state

| Option | Why not |
|---|---|
| A mark inside each row | Deleted rows and failed conditions need a record elsewhere, and every row grows for good. |
| A few entries for each token | The hottest token takes 13,000 writes a second, so most of its writes would be older than its history. |
| One row with all entries | Every write would replicate kilobytes. |
| Rows chosen by the fingerprint | A batch on a hot token would no longer share one written row. |

Hence a head of at most 255 bytes, which every write replaces, and a tail that changes once in 29 writes. The head is padded, because the row cache copies a whole token when a value changes its length.

## What failed

- A challenge first let all equal writes pass for some seconds, on paper. That would have left a client that toggles a flag unprotected. A permit now ends when stream IDs show that the retry must have arrived.
- A permit after `UNPREPARED` ended too early, when another thread had used it. 1 or 2 of 320 Java writes got `ReadTimeout` twice.
- A fourth attempt ran however late it was. With gocql behind several addresses, 1 of 1,150 reads was wrong. It now runs only if it is not delayed.
- The losers of a drop displaced the winner's entry within milliseconds, so its resend would have been answered "not applied". Chunks of failed conditions are now dropped first.
- A loser asked the winner's witness after its transaction, and the CAS p99 at 20,000 operations a second was 4.3 to 5.1 ms, against about 3 in 0.5.0. It now asks during the transaction.

## Cost

In a profile of the main job, the history takes about a fifth of the event loops' time: 5% for writing its row on three replicas, 5% for reading two rows, 4% for the check, 2% for messages and the journal, and 2.5% at the coordinator.
These shares are estimates from one profile on a busy machine. [Performance](../docs/performance.md) has the totals.

Each row is one comparison with 0.5.0 on a quiet machine, as the ratio of the medians of three alternating runs. The commits also hold other changes, so no gain was measured alone.

| Commit | Peak | Drop by claim | Drop by read and CAS |
|---|---|---|---|
| `b624bfc6`, the first version | 0.68 | 0.44 | 0.56 |
| `a0835c75`: a failed condition scans no tail and hashes no row; with the new pipeline and expressions | 0.60 | 0.61 | 0.53 |

The goal of 0.85 is missed. The history nearly doubles the journal, from 490 to 945 bytes for an operation, and the profile is flat, so tuning is unlikely to close the gap.

## What was kept

Statements on the schema and the roles keep the rules of 0.6.0, with their waits ([W54](bugs/W54-late-copy-of-truncate.md), [W84](bugs/W84-speculative-schema-change-fails.md)). The Java driver completes such a request only after
a schema refresh, and sends no frame when it has, so no acknowledgement can replace the wait. The rules for writes would have let a speculative `TRUNCATE` erase rows.
