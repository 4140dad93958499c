# W253: a decommission discarded the spool

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** Three of six nodes were decommissioned while the store was down. The archive had a permanent gap, although no spool was full.
- **Cause.** A node left the directory as soon as it held no range, and then waited only 10 s for its uploads.
- **Fix.** While an archive runs, the driver deletes a leaver only after that has answered a request for progress in an epoch in which it holds no range. It answers once its engines and its spool are empty. No message has changed, and a node of 0.7.0 answers at once. Keeping the process alive after its deletion was rejected: `decommission --wait` would have returned, and the operator would erase the machine.
- **Cost.** A decommission lasts as long as an outage of the store. A leaver that dies must be started again or removed. `admin status` names it.
- **Test.** `RingChangeTest.leaverStaysUntilItHasUploadedItsLogOrIsRemoved`, `ArchiveLogIT.decommissionAndStopWaitForTheUploadThatFillsAHole`.
