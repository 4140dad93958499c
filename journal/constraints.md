# CHECK constraints and RETURNING

## Problem

Nothing stopped a negative balance: the README's trade with a price of −500 left the seller with −400 coins. The balance after a debit took a second
request, which could already show a later write. A tester, which is a model, found both while building a game's backend.

## Where a constraint is tested

Cassandra 6 tests the values of a statement at the coordinator. That cannot see the result of `coins -= ?`, a counter, a value from a `LET` or a computed key.
Rondo tests the rows that a command is about to write, at one place in `ProgramEvaluator`, so no form of statement can avoid it, and the error is a stored outcome like any other.

Replicas have no schema, so the command carries the constraints (`RowConstraints`): those on the columns that the statement writes, on the key, and each `NOT NULL`.
A command on a table without constraints has the same bytes as before. Comparisons use the code of conditions.

| Question | Choice | Reason |
|---|---|---|
| Does null satisfy `coins >= 0`? | Yes, as in SQL | Cassandra refuses an explicit null but accepts an omitted column, which gives stored rows no invariant. |
| Intermediate values of a batch | Not tested | Only the final row is ever visible. |
| `NOT NULL` and a TTL | The cell must last as long as its row | Otherwise expiry breaks the constraint, with no write to refuse. |
| `NOT NULL` on a static or non-frozen column | Refused | The first needs a read of the static row in every write. The error of the second reveals a collection's elements. |
| Regular expressions | RE2/J | `java.util.regex` can take exponential time, and overflows the stack at a depth that differs between replicas. |

## Adding a constraint

| Option | Result |
|---|---|
| Scan, then change the schema | A write between the two is missed. |
| Change the schema, scan, and undo the change after a violation | A crash leaves a constraint that claims to hold and does not. |
| **Store it as not validated, wait for the schema fence, scan, and store the verdict** | Chosen. |

A write that was planned without the constraint needs the votes of a majority that lacks the fence. Each read of the scan carries the fence to a majority, so
the write either has a vote there, and the read waits for it, or it can never commit. A scan that is linearizable for each row is therefore enough.

The scan changes nothing, so any node may repeat it. The node that took the statement runs it, whether or not the client still waits. While that node is down, the
live node with the lowest host ID starts again from the first row. The previous constraint of the column stays in force until the verdict.

A failed validation removes only the constraint. Removing a column that the same statement added could lose acknowledged writes, so `ADD … NOT NULL` first reads one page, and
is refused if the table has a row.

## Cost

Single runs of one node, which shared three cores with its Python client:

| | |
|---|---|
| Validation of a million rows | 3.9 s, against 3.3 to 3.5 s for `count(*)` |
| CPU time of the node for a conditional debit, in three alternating runs | 117 to 154 µs without a constraint, 114 to 152 with one, and 106 to 149 with `RETURNING`. The noise hides any difference. |
| A batch of 8,000 updates of a table with 1,000 constraints | It did not finish in 8 s while each statement encoded all of them. `TableConstraints` now does that once for each table. |

## RETURNING

The command computes the values and stores them in the outcome. Evaluating selectors at the coordinator would have been simpler, but a division by zero would then
hide the result of a write that was applied. Both outcomes of a condition have the same columns, because drivers decode a prepared statement's rows by the
metadata that `PREPARE` returned. A `DELETE` of whole rows returns the deleted rows, as in PostgreSQL, because the state after it is empty.
