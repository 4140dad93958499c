# Comparing with Cassandra

## Problem

Applications depend on details that no specification states: result shapes, column names, which error comes back.
`DifferentialCheck` sends seeded statements to both systems through the stock driver, as literals or prepared and with
several page sizes, and compares errors, marker metadata, columns and rows. After each write it compares the table.

## What it found

| Run | Statements | Unexplained |
|---|---|---|
| First | 14,392 | 769 |
| With the table compared after each write | about 23,000 | 108 |
| | about 35,000 | 51 |
| | about 98,700 | 30 |
| | 150,000 | 6 |
| Seeds 1 to 400 | 200,000 | 2 |

Rondo's own mistakes: a missing collection ordered below every other (it fails every ordering); `ORDER BY` across
partitions broke ties by later clustering columns; failed batches showed untested rows and static values, and listed
static columns first; a few column names and types; casts from and to timestamps.

In the last run, 176,542 results and 21,193 errors were equal, and 2,263 statements differed in a way that
`docs/cql.md` lists or made Cassandra fail with an internal error. The most frequent difference, 1,050 statements, is the
failed static condition (see `row-format.md`). The other two were replayed on Cassandra alone, which contradicted
itself: it returned rows for `CONTAINS KEY 5` whose map it showed without that key, and it lost a row only with paging.
The check now recognizes both from Cassandra's own answers. Only the affected seeds were run again after that.

## What the generator avoids

Comparing only results was not enough at first: a write that diverged showed up many statements later, as a dozen
unrelated read differences. Most divergent writes were Cassandra's, and would end a seed early, so they are not
generated: two writes to one row in a batch, list changes that depend on a row that no condition tests, appends to a
static column with a clustering `IN`, conditions on map entries whose key and value types differ, duplicate map keys,
and unsorted nested sets. Expiry, `WRITETIME` and `INSERT JSON` are covered by unit tests only.

## Computed values, unset values and descriptions

A model's review of 0.4.0 found nine differences that the generator could not produce. It now also generates arithmetic, type hints, calls with markers,
`IN ?` with nulls and unset values, and a second test compares descriptions and system tables. Against 0.4.0, 24 seeds gave 145 unexplained
differences, and the second test failed on the quoted names and missing tables. Those seeds reached neither `to_date(?)` nor an unset list index, because
most ended early at a chained type hint. After the fixes, seeds 9001 to 9210 left three, all of listed kinds that the check did not yet recognize, and then none.

Wrong guesses: Cassandra names the count of any constant `count`, not only that of 1. A marker in arithmetic takes the type of the column, not of
the other operand. The Python driver sends `None` in a list as no bytes, not as null.

Cassandra types the inner operations of a chain by their literals, so `2 / 3 - (double) 3 * 0` stores 0 in a `double`. Rondo keeps
0.667, and the generator's chains do not divide.

## The last run

The differential check runs generated data statements, 500 for each seed, against a node of each system:

```sh
./mvnw -pl rondo-cql -am test -Dtest=DifferentialCheck -Dsurefire.failIfNoSpecifiedTests=false \
    -Drondo.host=HOST1 -Dcassandra.host=HOST2 -DfirstSeed=9001 -Dseeds=210
```

It also compares schema descriptions. Of the 104,531 data statements that run, 102,557 give equal results or errors, Cassandra fails on 283 with an internal error, and 1,691 show a known difference.
A later run of 25 seeds showed one more: a float `% 0` in a write is not applied.
