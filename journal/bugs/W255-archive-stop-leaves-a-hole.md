# W255: `archive stop` left a hole in the log, and the feed ended at it with success

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** `archive stop` soon after a replica's pause or restart left two restorable periods, 6 s apart. `rondo changes` lacked over 300 writes and exited with 0. `ArchiveIT` failed in the same way now and then.
- **Cause.** The returning replica seals only what follows its catch-up, and the others take the interval before that over 4 to 8 s later. A base copy in between made the present restorable, which was all that the command waited for. The nodes then discarded the interval. A reader took a hole for a gap only once the log was 20 s beyond it, which a stopped log never gets.
- **Fix.** If the log has a hole, `archive stop` also asks every node for the oldest interval that it has yet to seal or upload, and waits until none precedes the end of the hole. A node that does not answer may have it, so the command then needs `--force`. `ChangeFeed.readBatch` no longer returns an empty batch at a hole: it waits for the upload, and counts its own waiting toward the 20 s. Ignoring holes above some age was rejected, because a spool can be hours old.
- **Cost.** A consumer of a dead cluster's archive waits up to 20 s before it reports a hole in the last seconds. While the log has a gap, `archive stop` needs every node up and upgraded, or `--force`.
- **Test.** `ArchiveLogIT.decommissionAndStopWaitForTheUploadThatFillsAHole` blocks one node's uploads until later base copies exist. `ArchiveTest.holeInALogThatDoesNotGrowIsAGapOnceTheReaderHasWaited`.
