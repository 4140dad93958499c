# U39: a repeated `admin decommission` or `remove` failed after the node had left

- **Found by** a model that read the code.
- **Symptom.** The command failed with "the cluster has no node '4'".
- **Cause.** The membership rules accept the ID of a node that has left, but the HTTP interface looked the node up first.
- **Fix.** It passes on every ID that has been assigned.
- **Test.** `NodeCommandIT.startOmitsNodeThatHasLeftThroughAdminCommand`.
- **By address.** The cluster kept no former addresses, so a repetition could not be told from a typo. Its state now lists the ID and address of the last 64 nodes that left.
  The address is resolved again after the command has refreshed the state, because a new node may have taken it. That race has no test. An address that no member had still fails.
- **Cost.** About 20 bytes of the cluster state for each such node. An earlier release omits the list when it writes the state, and a repetition by address then fails as before.
