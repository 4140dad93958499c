# X216: a consumer that started during a retention pass stayed at a false gap

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** `changes --follow` with a cursor of a few seconds ago reported a gap in the metadata range for good.
- **Cause.** The consumer reads the schema from the oldest base copy on, and retention deleted that copy's log after the consumer had listed it.
- **Fix.** The consumer lists the log before it reads the copy. Retention deletes the copy first, so a deletion always shows as a missing object, and the consumer then lists the archive again.
- **Cost.** None.
- **Test.** `ArchiveLogIT.checkFeedStartsDuringRetention`.
