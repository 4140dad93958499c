# W16: A scan mixes static and regular columns of different writes

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** Each UPDATE set both columns of a row to one number, and a scan returned two different numbers.
- **Cause:** A later fetch of a partition kept the static row of the first. A later page read it separately, and so did the command that settles expiring cells.
- **Fix:** `ScanSource` reads the rest of a partition and its static row in one atomic read. The settling command reads the partition's whole part of the page.
- **Tests:** `ScanTest`, which writes before every read and before the command.
- **Cost:** On a table with static columns, one more round trip for each fetch that ends inside a partition.
