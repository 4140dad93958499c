# Rows and commands

## Problem

Any replica must be able to execute a write, any number of times, with the same result, while nodes disagree about the
schema. Binding, encoding, evaluating and formatting together had a budget of 1 to 2 µs for each operation.

## Decisions

**One key-value pair for each row.** A point read is one lookup, a slice of 20 rows is 20 pairs, and replicas apply a
result without reading. The price is that every update rewrites its row. One pair for each cell was not built: it
multiplies the lookups of the main job by the number of columns.

**No blind INSERT.** The plan was that an INSERT which sets every column skips the read. That is wrong: after
`ALTER TABLE ADD c` and an acknowledged write to `c`, a node that has not heard of `c` would erase it. Reads and writes
never wait for the schema, so nothing prevents that order. `WriteTest.planOfOlderSchemaKeepsAddedColumn` has the case.
Two ways to make it right were considered and not built: a second pair for columns added later (two lookups for ever
after on an altered table), and a merge operator in the store (writes are then no longer idempotent values that
replicas can copy). Only DELETE of rows is blind.

**Commands carry column IDs and type structure, not names.** They also carry the IDs of dropped columns. Without them,
a row whose only cell belongs to a dropped column would satisfy `IF EXISTS` and be invisible to SELECT.

**One definition of order.** Comparisons in conditions, filters and collections all compare the byte-comparable key
encoding, after a shortcut for equal bytes. It costs two small allocations, and there is no second comparator to
disagree with the keys. The encoding drops a decimal's trailing zeros, so a table with a decimal clustering column
stores the written form in the row as well; otherwise 10.00 would come back as 1E+1.

**Static conditions read only the static row.** Cassandra also reads the first row of the partition, and shows it when
such a condition fails. That needs a read with a limit, and such a command cannot share a transaction with others, so a
hot static column would lose batching. The difference is in the failed result only.

## Cost

Thread CPU time and allocation for each execution of a prepared plan, against a database stub that answers at once with
a stored row of 239 bytes. Median of three rounds after warm-up, on an AMD EPYC whose 32 cores had a load average of
about 60, with the flight recorder on.

| Operation | CPU | Allocated | Command |
|---|---|---|---|
| Point read | 0.44 µs | 1.5 KB | |
| Slice of 20 rows | 4.9 µs | 14.8 KB | |
| INSERT with a 180-byte blob | 1.06 µs | 3.4 KB | 265 B |
| CAS with a 180-byte blob, applied | 1.27 µs | 3.6 KB | 266 B |
| The same, failed | 1.39 µs | 3.8 KB | 266 B |
| Conditional decrement with a request ID | 1.41 µs | 3.6 KB | 104 B |

Weighted by the main job, that is 1.2 µs, within the budget, so rows are still decoded into cell objects. The profile
is flat; the largest entry is `StoredRow.decode` at 10%. Reading cells in place would be the next step, for slices.
