# U113: the archive had a gap under load with a small `history_bytes`

- **Found by** `bench --workload trade --players 20000 --clients 256` on three nodes with `--profile small`, 4,096 ranges, an archive and `cdc = true`, without any fault.
- **Symptom.** The whole run of 30 s was a gap, which was reported.
- **Cause.** The journal grew by more than `history_bytes` between two barriers of a range, and checkpoints discarded unsealed outcomes below that limit on every replica.
- **Fix.** The limit applies to them only once the host has failed to read all due outcomes for 16 barrier intervals, as with a full spool. A host that keeps up retains about 12 s of journal at most. The simulator now fills spools, so that it still reaches the limit.
- **Test.** `ArchiveScenarioTest.historyLimitDiscardsNothingWhileTheHostIsSealing`.
