# U143: an archived range's barriers never passed a timestamp far ahead

- **Found by** `simulate --archive`.
- **Symptom.** A write with a timestamp an hour ahead stayed in memory on two replicas, and did not reach the third or the archive.
- **Cause.** The replica that starts the range's barriers had missed the write. An archive makes it run barriers at the clock's time for ever, and each postponed those of the replicas that knew the write.
- **Fix.** Such a barrier does not postpone that of a replica with a timestamp more than one interval ahead.
- **Test.** `ArchiveScenarioTest.logPassesATimestampFarAheadThatOneReplicaHasMissed`.
