# U291: one damaged block stopped the feed

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** With a flipped bit in the oldest copy of the metadata range, no consumer could start. With one in the log, the error named no `--from`.
- **Cause.** Unlike a restore, the feed did not leave out an object that had proved unreadable.
- **Fix.** It now does, and so uses another copy, or reports a gap.
- **Cost.** A running consumer does not notice that such an object was repaired.
- **Test.** `ArchiveLogIT.checkFeedPassesDamage`.
