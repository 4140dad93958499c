# W1: a write of a restore applied after the restore had finished

**Found by.** A tester (a model), on real nodes.

**Symptom.** A node was paused during `admin restore`, which finished through the others. When the node resumed, it overwrote
acknowledged transfers with the values of the backup.

**Cause.** The abandoned HTTP request still ran, and nothing invalidated its commands. A check of the restore flag alone would
race with the pause.

**Fix.** `RestoreCommand` has schema version 1. The restore ends in three steps: it raises the schema fence to 2 and waits until
every majority stores it, reads every range to wait for the writes that already had votes, and clears the flag. DDL and `TRUNCATE`
are refused meanwhile. The steps have new HTTP paths, so no mix of releases can skip one.

**Test.** `RestoreServiceTest`.

**Cost.** One read for each range of the target. The command and every node of the target need release 0.6.0.
