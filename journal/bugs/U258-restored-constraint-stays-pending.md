# U258: a constraint stayed pending in a restored cluster

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** A constraint whose scan was running at the restored time was enforced for good, and never validated.
- **Cause.** The scan waited until every majority had the schema version that had added the constraint. The versions of a restored cluster start again at 1.
- **Fix.** It waits for the current fence if that is lower. This also frees the clusters that 0.7.0 has restored.
- **Cost.** None.
- **Test.** `RestoreServiceTest.pendingValidationEndsInTheRestoredCluster`.
