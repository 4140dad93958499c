# W10: a backup held the rows of another cluster

**Found by.** A tester (a model), on real nodes.

**Symptom.** A node of another cluster took a dead node's address during a backup, which succeeded with foreign rows.

**Cause.** Requests were addressed by IP address alone.

**Fix.** Backup, restore, `admin status` and `--wait` send the cluster ID in a header, and the node ID where one particular node
is counted. A node refuses a mismatch. Earlier releases ignore the headers, so a backup also asks each source for its cluster
while that holds its lease, and the requests of a restore have paths that they do not know.

**Test.** `BackupTest.holdsNoRowsOfAnotherCluster` and `RestoreAfterLossIT`.

**Cost.** Two more status requests for each node and attempt. A copy of all disks has the same cluster ID, and is not told apart.
