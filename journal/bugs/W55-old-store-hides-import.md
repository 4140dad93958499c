# W55: an old row store hid the imports of its replacement

**Found by** a tester (a model) that read the code. A unit test shows it: a node loses `rows/`, copies its rows as files, and then starts with an old copy of `rows/`.
The copied rows read as absent. The tester's script on real nodes does not reach that state, with or without the fix.

**Cause.** The old store is declared lost, and gets the same generation as the replacement had. Its file numbers are higher, so the replay took the replacement's imports for present,
and its deletions for repairs.

**Fix.** Every loss of all rows at a start first sets the recovered file number to 0, durably.

**Test.** `RowImportTest.oldStoreDoesNotHideAnIngestionOfItsReplacement`.

**Cost.** None.
