# Outcomes as deltas

## Problem

A written value travelled twice and was journaled twice: in the command, and in the outcome. The main job journaled 696 bytes for an operation.

## Options

| Option | Verdict |
|---|---|
| Every replica executes, so that no outcome is sent | Not built. Each would read the row, which is a disk read when data exceeds memory, and a replay would need the old rows. |
| The CQL layer tells the engine where a value came from | Not built. Every kind of cell would need it. |
| The engine searches the commands for the middle of each value (chosen) | It knows nothing of rows, and reads the commands at most three times. |

The difficulty was the journal: the record of an outcome now needs that of the vote, for a replay and for every reader of history. Tracking a second position in the history, copies and backups would have spread
that rule over four classes. Instead no reference crosses a boundary record, and the log is cut only at boundaries. A transaction that is in flight at one gets a full record.

## Results

`bin/compare-engines`, for one operation:

| | Bytes sent | Bytes journaled | CPU time of the engines |
|---|---|---|---|
| Before | 591 | 707 | 1 |
| Each replica encodes the delta again for its journal | 414 | 405 | 1.08 (one run) |
| The executor encodes it once (chosen) | 414 | 405 | 1.07; 1.05; 1.02; 0.99 |

That benchmark has no sockets, checksums or disk, so it shows the cost, about 0.15 µs, and none of the saving. Transactions over several tokens still carry whole outcomes.
