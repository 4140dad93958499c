# U40: a backup of nodes of 0.4.0 failed late, with an unclear error

- **Found by** a tester (a model).
- **Symptom.** The command copied all rows, retried for 110 s, and reported "no such operation: POST /admin/backup/resume".
- **Cause.** Release 0.4.0 cannot take part in the choice of the backup's point.
- **Fix.** If the other nodes are too few for that choice, the command fails before it creates its directory. It names the old nodes, and the command to use.
  With one old replica of three, the backup succeeds as before.
- **Test.** `BackupTest.refusesMajorityOfRelease04BeforeItCopiesRows`.
- **Cost.** One status request to each node, and 3 s if one that counts as up does not answer.
