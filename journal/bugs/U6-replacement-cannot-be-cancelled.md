# U6: an accidental replacement could not be cancelled

- **Found by** a tester (a model), on real nodes.
- **Symptom.** One of three nodes started once with an empty directory, and then with its own. Every `admin` command was refused, and the ring never became stable.
- **Cause.** The replacement could not leave before the original was an owner again, nor the original return while the replacement had its address.
- **Fix.** Once the original runs, `admin cancel` of either node does both in one epoch.
  A second tester (a model) showed that the original then waited for the replacement to prove its disk current, if that owned a range. It no longer does:
  the two never ran together, so the replacement has observed nothing of it.
- **Tests.** `ReplacementTest`, `RollbackCheckTest.reinstatedNodeDoesNotWaitForItsCancelledReplacement`.
- **Cost.** None.
