# A comparison with a plain interpreter

## Problem

Six bugs of 0.7.0 were in the evaluation of statements, and each needed two features together: a static column and a computed key, a computed key and the feed, or two numeric types.
The tests had examples of each feature alone, and random expressions on one row of bigints.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| The reference | An interpreter of generated syntax trees. It copies all rows for each statement, and uses no production class. | Cassandra lacks these statements. A second mode of the production evaluator would share its compiler, which had four of the six bugs. |
| The workspace | The engine's `Evaluation`, through `EngineEvaluator` | The unit tests' workspace has every row loaded, so it never rolls back, and could not show W236. |
| A batch with an error and a later false condition | Either answer passes. | Neither applies anything, and the documentation gives no order. |

After each request it compares the result, every cell with its TTL and write time, each index lookup, the number of index entries, and the rows that the changes add up to.
Half of the seeds run at the feature level of 0.7.0, where a statement must be right or refused.

A model wrote both the fixes and the interpreter, in that order, so the rules for types are the same model's reading of the documentation twice.

## Results

On 0.7.0, all 40 seeds of CI fail, most of them first at a valid statement that it refuses. With the fixes, the first 600 seeds found [W282](bugs/W282-key-of-an-absent-let-row.md), and a statement that the fix of W241 had made invalid.
Seeds 601 to 8,000, with 1.1 million requests, then passed, and so did 1,500 seeds at the feature level of 0.7.0.

The generator also served two checks of the upgrade, with both releases' classes:

- Commands that one release had compiled for the feature level of 0.7.0 were replayed by the other. All 88,000 gave equal results and rows.
- Of 35,872 statements with bind markers that 0.7.0 accepts, none is refused. In 297 a marker has another type; the twelve that were read all follow a `coalesce` of several types.

## Not covered

Text, sets, user-defined types, bind markers, decimal division, clock steps, and several commands in one transaction. The simulator has the last.
