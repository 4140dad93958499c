# Driver models in the simulator

## Problem

The wrong answers of releases 0.5.0 and 0.6.0 came from copies that drivers send. The simulator called plans directly, so it ran neither that protection nor connections, routing, prepared statements or DDL.

## Options

| Option | Result |
|---|---|
| Run the real drivers | Rejected: they have threads and clocks of their own, and three are not Java. |
| Pass decoded messages to the pipeline | Rejected: the protection depends on the handshake, on flushes and on closes. |
| Send frames to the production connection on Netty's `EmbeddedChannel` | **Chosen.** The server needed only interfaces for its event loops and engines. |

The models share nothing with the server's table of drivers. Those of Python and gocql were checked against the retry code of the drivers; those of Java and Node.js were not, and none was compared with a running driver.

## Checks

Each row has one writing thread, which repeats few values. `RowHistory` searches for a history in which each acknowledged write applies once, and each write with an unknown outcome at most once.
If there is none, it finds the write whose further copy explains the results, and names the broken promise after it.

A residue does not switch the check of its row off. It allows further applications of one write, if that write's frames meet its condition. The conditions are those of gocql's retry policies,
its abandoned batches, a copy that meets the permit of a challenge, a CAS that is marked as idempotent and whose lost response no node had noticed, and Python's shared microseconds.

## Results

`bin/rondo simulate --drivers` runs about 18 seeds a second on four cores.

| Campaign | Requests | Findings |
|---|---|---|
| 2,500 seeds | 2.0 million, with 151,000 further copies of writes | 520 rows needed a residue, 204 showed [W92](bugs/W92-speculative-append-applies-twice.md), and one seed [U69](bugs/U69-speculative-truncate-fails.md) |
| 300 seeds with `--ring-changes` | 219,000 | No further violation |

The first campaign failed 23 of 600 seeds: 17 with appends, and 6 with a CAS reported as lost. The allowances for W92, for that CAS and for U69 were added after these failures.

A later change that challenges repeated appends made W92 rarer, and seed 9 then found a regression: the challenge gave a resent Node.js batch a new timestamp before the history had seen its old one.

| Planted bug | Violations in 60 seeds |
|---|---|
| `resend-overtaken-copy-runs` | 4 of `NO_LATE_COPY` |
| `resend-counter-runs-again` | 16 of `SINGLE_APPLICATION`, and 3 others |
| `resend-lost-response-trusted` | 1 of `SINGLE_APPLICATION` |
| `resend-failed-condition-unchecked` | 1 of `CAS_RESULT` |
| `resend-repeat-refused` | 16 of `NO_ERROR_WITHOUT_FAULT` |

Seeds did not replay at first, because the server visited its connections in the order of their identity hashes.

## Not simulated

Logins and `now()`, whose salts and UUIDs are not seeded; drivers with unknown names; the slow start; the pauses of low-priority threads; and the receipts of an upgrade from release 0.6.0.
