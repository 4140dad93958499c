# Secondary indexes

## Problem

Finding an item's owner took a scan, 5.7 s over a million rows, and Spring's derived queries failed. Only the application's conditions kept an item from being
duplicated. A command must declare its tokens before it reads, but the token of an entry depends on a value that may be stored or computed.

## Entries

An index has a table ID, and its entries are ordinary rows under it. So `DROP`, `TRUNCATE`, expiry, catch-up, backups and the time conversion of a restore needed no new code.

| Option | Result |
|---|---|
| Local to each range | A query needs a majority of all 4,096 ranges, and nothing is unique. |
| Global and exact | A write must know the old value, so every update and delete takes two transactions, and starves on a hot row. A range deletion needs unbounded tokens. |
| **Global, and a superset** | Chosen. A write adds the new entry in its own transaction. A query checks each entry against its row. |

The invariant is that every live row has an entry, and that a unique entry names the only live row with its value.

An entry copies the write time and TTL of its cell, and a unique one [lasts a day longer](bugs/W237-expired-unique-value-has-two-owners.md). That of a clustering value copies each cell that may be the row's last: a later gap in cluster time can extend a newer
cell and not an older one, so the one with the latest expiry today is not enough. An entry that would not change is not written, which keeps most updates on one token.

## Writes

`IndexedCommand` wraps the whole command, outside the request ID and the check for copies, and looks only at the rows that it writes. No form of statement can avoid it,
and a table without an index has the same commands as before. If it needs a key that it has not declared, it discards everything, the outcome included, and the
coordinator repeats it with that key. The coordinator predicts the keys of bound values, so that is rare.

Maintaining entries inside the evaluator was the first idea. The request guard and both checks for copies would each have needed a case for "run me again", and the copy
check hashes a command's reads, which would have differed between attempts.

A violation must be a stored outcome, or a late copy could apply after the client got `Invalid`. So the wrapper runs the write a second time, with `Workspace.findRefusal` set.

Three things delete stale entries, all through `RepairCommand`, which reads the row again. The writer does it after its answer, which scales with the writes. A query does it for those
that it meets. Each node also sweeps 256 entries of a random range every second, for what crashes and large deletions leave.

## Queries

A query reads the entries, and then takes one snapshot of them and their rows. A row with a unique value is the only one at the time of its read, so that case needs no snapshot.

If the snapshot has a new entry, its row is missing, and the query repeats. That never ends for a value that gains an entry in every round trip.

| Option | Result |
|---|---|
| End the page before the new entry | Built first. It is within the contract of paging, but a driver joins the pages, and an item that is traded between them is lost or doubled in a result of four rows. |
| Read the missing rows afterwards, if unchanged | Deleting a cell leaves no time, and a token's frontier rises with every trade of its player. |
| **Ask writers to yield (`InsertHold`)** | Chosen. A writer that sees the hold repeats, up to 16 times. It is only a hint, so it needs no lease. Every write to an index now reads one more key. |

With ten threads trading the ten rows of one value without a pause, on three shared cores, all 228 lookups succeeded, in 64 ms at the median, beside 589 trades a second.

## Builds

The steps are those of [constraints](constraints.md): add the index, wait for the schema fence, scan, and store the result. The scan's entries are written without reading their
rows, because a writer that has changed a row since has written its entry. Only a different live entry needs the row. The position is stored after each 2,048 rows, so
another node continues from there. One node runs a build; dividing the ring among all is the next step for large tables.

**A build is linear after a step.** The first figures were 20 s for a million rows and 436 s for ten million. A repetition on three busy cores, one run for the larger size, gave 30 to 36 s and 444 s.
The three nodes used 62 µs of CPU time for a row of the small table. For the large one it was 50 to 70 µs up to 3 million rows, and 90 to 145 µs without a trend from there to the end. The cause of that step is unknown.
At 6 million rows, the row store's reads were 9% of a profile, `BackfillCommand.getTokens` another 9%, and most of the rest the protocol's work for each token.

## Later checks

- The simulator detects the two planted bugs at seeds 2 and 11.
- [`index_upgrade.py`](scripts/index_upgrade.py) traded 12,965 items through a rolling upgrade from 0.6.0. `CREATE INDEX` was refused until the last node had restarted, and all 5,255 lookups after it were right.
- With four ranges, the sweep removed the 5,369 entries that a deleted partition had left within 12 s, kept the 500 live ones, and stopped with `DROP INDEX`. It takes one page a second,
  also of an empty range, so three nodes need hours to visit all of 4,096.

## Not done

- Nothing rebuilds an index after `recover-range`; it [refuses queries and claims](bugs/W342-index-lacks-entries-after-recover-range.md) until the operator does.
- A value with more than 63 rows is measured before its snapshot, as `IN` is, because each row can have 16 MiB.


`verify --scenario index-ring` on three shared cores passed with `--seconds 20 --rate 60`. With `--seconds 30 --rate 200` it gave no wrong answer, but failed AVAILABILITY (3,170 of 9,104 requests).
The median latency was 1.3 s before the first fault, which suggests CPU saturation; that was not confirmed on more cores.

[Another entry](figures-of-0.5.0.md#indexes) has the figures. On a table without an index, the four statements of `StatementAllocationTest` allocated 1,479, 3,270, 4,590 and 5,048 bytes
before this change, and 1,480, 3,211, 4,657 and 4,995 after it, which is within their noise.
