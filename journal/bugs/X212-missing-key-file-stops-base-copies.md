# X212: one node without its key file stops base copies

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** One of three nodes restarted without the archive's key file. After a gap in the log, no new base copy followed, so later times could not be restored. The metrics showed neither lag nor a gap.
- **Cause.** `Surveyor` leaves the survey to the live node with the lowest ID, and `BaseWriter` leaves each range to its first live replica. Both ask only whether gossip finds that node up, not whether it can open the archive.
- **Fix:** none yet.
- **Test.** Only a script on real nodes shows it.
