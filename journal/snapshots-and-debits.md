# Snapshots of named partitions, and arithmetic in batches

## Torn reads

A page was filled by as many fetches as it needed, and each was a snapshot by itself. With 1,000 keys in `IN`, each partition got
8 KiB of a fetch, so two players of 100 rows took three, and a transfer between them changed the sum (2,001 for 2,000 in
`ResultCorrectnessTest`).

| Option | Result |
|---|---|
| Give each span the whole budget | The engine gathers all spans before it runs a command: up to 1,024 times 8 MiB. |
| Read twice, and compare | A row that moves between two partitions can be missed in both passes. |
| Validate later fetches by a version of the token | An evicted token has only its range's watermark, which moves without writes. |
| **Discard the fetch, and repeat it with limits sized by its pages** | Chosen. A truncated span grows fourfold, and a complete one shrinks to 1.5 times its size. |

Only the last was built. Its cost is a size limit, at which a page ends early and an aggregate fails; 0.4.0 counted a partition of any
size, though not at one instant. With a first fetch of 64 KiB, every page of 100 KB was also read twice, so a request with a paging state now
starts at 1 MiB.

## Two debits in one batch

Both conditions read the initial balance, so two debits of 70 took 100 coins to -40.

Rewriting the second condition to `coins >= 140` would have needed no new command format, but it is wrong for floating-point numbers
and impossible after `%`. A check instead carries the number of mutations after which it reads its cell. It sees every earlier write of that
cell, not only arithmetic: `SET coins = 10` and then a debit of 70 would otherwise give -60.

A replica of 0.4.0 cannot decode such a check. It is therefore emitted only if an earlier statement really writes the cell, and refused
until the upgrade is complete.

## Errors that reveal values

`coins + X` overflows at exactly the stored value, and a following `coins - X` undoes it, so equal error messages would hide nothing.
Arithmetic needs `SELECT`, as conditions do. So do list indexes, whose error reveals the length.
