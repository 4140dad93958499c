# W77: the write time of a restored cell changed without a write

- **Found by** a tester (a model), on real nodes.
- **Symptom.** A backup came from a cluster whose time was an hour ahead. Once another column of a restored row was written with a TTL, the `writetime` of the untouched cell fell by an hour.
- **Cause.** The sweep lowers future write times so that their TTLs start, and did so for all cells of the row.
- **Fix.** Once every node runs 0.6.0, it does so only for cells with a TTL.
- **Test.** `SweeperTest.keepsTheWriteTimeOfALaterDatedCellWithoutTtl`. The tester's script passes.
- **Cost.** A command tag.
