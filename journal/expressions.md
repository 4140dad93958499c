# Expressions, and reads on demand

A tester (a model) could not write a market fee, an ordered ledger or a new currency as one request. Each took a read, a CAS and a retry loop:
4.5 attempts with 8 writers. The options below were compared by reasoning; only the chosen ones were built.

## One language

`TermCompiler` types every expression. A term that needs a stored value is deferred: it binds to an `Operand` tree, in which all other parts are constants.
Coordinators and commands apply the same `ScalarFunction`s.

The evaluator groups operations by column, which is right only if operands read the initial rows. But `gems = coalesce(gems, 0) + 5`, twice in a batch, must add 10.
A sequential evaluator would have slowed every write, and changed the step counts that journals depend on. So a program that computes gets a first phase,
`ProgramResolver`, which turns it into plain mutations. All other programs keep their path and the encoding of 0.6.0.

## Rows that no command can declare

| Option | Verdict |
|---|---|
| Declare the whole partition | Each append would read the whole ledger. |
| Write a computed key without reading | Loses the other columns of an existing row. |
| Declare a read with a limit | Wrong after an earlier command of the batch deletes those rows, so each purchase would need a transaction of its own. Expired rows defeat any fixed limit. |
| Read on demand during execution | Chosen. The token is already ordered, so voting and recovery do not change. |

The declared read is a guess: the first four rows for `LIMIT 1`, and the greatest row for a computed key, which proves that the next ledger entry is absent.
If the guess fails, the following commands run speculatively, so that one read serves the batch. That read is local on a replica, and otherwise costs a round trip.
The simulator's statements `POP` and `FOLLOW` read this way, and its checker replays them on all rows.

## Decisions on meaning

- **The status after `ELSE`** is `APPLIED` if that branch has a write. A fourth status would have broken clients that know three. So a client resends to learn the branch.
- **`NOT` has SQL's three values.** With two, `NOT (wallet.coins < 50)` would hold for a missing wallet.
- **`ttl()` rounds up**, so a counter that is updated twice a second with `USING TTL ttl(calls)` would never expire. 0.7.0 dated the cell back by the rounding, which [broke `WRITETIME`](bugs/W238-kept-ttl-keeps-write-time.md). Now the TTL is shortened by it.
- **Several `SELECT`s** share one result, with a column that tells the rows apart. The protocol has one result for each request, and lists of tuples would lose the column names.
- **`IN` on a computed key** was built and removed: a test showed that `IN (wallet.coins, 100)` applied an increment twice when both named one row.
