# U41: reads of a lost row failed the reads of its intact neighbors

- **Found by** a tester (a model), on a real node without other replicas.
- **Symptom.** 300 of 450 reads of an intact row timed out while another client read a damaged row of the same partition.
- **Cause.** `ReadBatcher` merges the reads of a token, and a batch fails as a whole.
- **Fix.** A read of damaged keys is not merged. If a batch itself finds the damage, its intact reads start again when it fails.
- **Test.** `DamageScenarioTest.readOfALostRowFailsNoConcurrentReadOfItsPartition`.
- **Cost.** None without damage. The reads of that first batch are answered only after a request timeout.
