# K21: errors under heavy load, with no fault

**Found by** the developers (models), in four benchmarks. One is diagnosed and fixed: trades among 100,000 players with 10,000 clients.

**Cause.** Each event loop started up to a thousand single commands, which queued at the peers with their tokens taken. The commands that conflicted with them waited for over 50 ms and were
batched. The batches of all loops conflicted with each other, and formed one chain that outlasted the request timeout.

**Fix.** `CommandWindow` starts 128 single commands at a time, or more on long links. Six nodes of one loop on 4 CPUs, 1 ms apart, with `bench --direct` on 2 others. Each cell is a run of 4 s.

| Variant | Trades a second | Errors |
|---|---|---|
| No window | 705 | 27,086 |
| At most 1,024 tokens marked as contended | 9,002 | 6,608 |
| One batch queue | 10,340 | 5,476 |
| A window that also grows with the measured sync time, which saturation inflates | 1,632 | 24,807 |
| A window that grows with the lowest round trip (chosen) | 17,939 | 0 |

**Cost.** With syncs of 20 ms and a short link, an event loop starts only a few thousand multi-token commands a second. That is calculated, not measured.

**Test.** `CommandWindowScenarioTest`.

**Still open.** `hot-row` on 24 nodes, `batch:200` after large writes, and a node that shed its clients. None has a test, and the last two were not run again.
`hot-row` ran once on nine nodes and three CPUs, at 12,000 requests a second. No request failed during its fault, and the worst p99 was 552 ms.
Before the fault, 107 failed in the closed loop of 4,000 clients and the second after it, all with `Overloaded`.
