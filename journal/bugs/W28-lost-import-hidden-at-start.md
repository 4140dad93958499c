# W28: a lost import went undetected, and its rows read as absent

**Found by** a model that read the code. On real nodes, 117 of 400 acknowledged rows read as absent through a replacement node.
A tester, also a model, found it independently on real nodes: 228 of 600 rows were absent on a joiner, and `INSERT … IF NOT EXISTS` overwrote them.
RocksDB's manifest loses its end, with an imported file, and another table file is missing. The imported rows then read as absent instead of damaged.

**Cause.** The replay compares the journal's file number with the store's highest. That was read after the removal of the missing file had written a new one. A compaction at the
start, or a flush before a second crash, raises it too.

**Fix.** The number is read before anything can write, with compactions off. An empty file keeps it until the next import.

**Test.** `RowImportTest.removalOfDamageDoesNotHideALostIngestion`.

**Cost.** One file, `rows/RECOVERED-N`, and its sync at a start.
