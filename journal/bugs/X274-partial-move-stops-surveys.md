# X274: the archive stopped after two of three nodes had moved

- **Found by** a tester (a model), on unchanged nodes of the development version of 0.8.0.
- **Symptom.** Nodes 1 and 2 restarted at new addresses. They uploaded nothing, nobody surveyed, and `archive start` through node 3 did not help.
- **Cause.** Only node 3 could prove ownership, and only the surveying node 1 recorded new addresses.
- **Fix.** Every node that has proved ownership records them, and `archive start` always does.
- **Cost.** Each node reads the object `owner` once when the members or their addresses change.
- **Test.** `ArchiveLogIT.nodeThatHasKeptItsAddressRecordsThoseOfTheOthers`.
