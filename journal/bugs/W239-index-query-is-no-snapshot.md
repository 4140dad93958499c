# W239, W283, W284, W340, W341: an index query of few rows took several snapshots

- **Found by** testers (models): W239 with keys of 1 KB, W283 with `PER PARTITION LIMIT` and `LIMIT`, and W284 behind stale entries. The model that fixed them found the others by reading:
  W340 with exactly 500 rows, or as many as the page size, and W341 with a paged result of 4 to 8 MiB.
- **Symptom.** A row that moved between partitions was missed or returned twice, within the documented 500 rows and 8 MiB.
- **Cause.** A chunk ended at any limit on its *entries*: 256 KiB, 500 with the stale ones, or the demand of the page. None of these shows how many rows have the value.
- **Fix.** The first chunk ends only once one snapshot holds more than 500 rows with the value, more than 8 MiB of them, more than fit the page, or enough for `LIMIT`.
  Until then the query raises its limits, to 1,024 entries and 8 MiB, and then deletes the stale entries and starts again. It cannot skip them, because a row can regain the value without changing its entry.
  A page of an index query can have 16 MiB.
- **Cost.** Long keys take one more read, a memory reservation, and a command of up to 8 MiB. More than 500 stale entries delay the first query until they are deleted, with 8 commands in flight.
- **Test.** `IndexSnapshotTest`, which moves a row between snapshots.
