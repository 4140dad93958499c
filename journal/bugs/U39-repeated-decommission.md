# U39: a repeated `admin decommission` or `remove` failed after the node had left

- **Found by** a model that read the code.
- **Symptom.** The command failed with "the cluster has no node '4'".
- **Cause.** The membership rules accept the ID of a node that has left, but the HTTP interface looked the node up first.
- **Fix.** It passes on every ID that has been assigned.
- **Test.** `NodeCommandIT.startOmitsNodeThatHasLeftThroughAdminCommand`.
- **What remains.** The cluster keeps no former addresses, so a repetition by address cannot be told from a typo. It changes nothing, and its error names both cases.
