# W70: a scan omitted copied rows after a flipped bit

- **Found by** a model that read the code for [W69](W69-damaged-metadata-block.md). It was shown on the real row store, not on a cluster.
- **Symptom.** A scan of a sparse table lacked a row of an imported file, and reported no error.
- **Cause.** Until the next flush, one row marks the stored index of tables as older than an import. Erasing that row's damaged block made the index valid again.
- **Fix.** The removal of a block that reaches into the index deletes the whole stored index first. Scans rebuild it.
- **Test.** `GroupIndexTest.damagedInvalidationHidesNoImportedRow`.
- **Cost.** None without damage.
