# U4: a backup failed if one replica was cut off

**Found by.** A tester (a model), on real nodes.

**Symptom.** The backup ended after 60 s with "completed no barrier", although a majority served.

**Cause.** A barrier timeout was taken to mean that the range had no majority.

**Fix.** It now discards the copies from that replica, and the next attempt uses others. Metadata and the choice of the point also
move to another node if the `--host` node fails.

**Test.** `BackupTest.survivesNodeThatIsCutOffFromItsPeers`.

**Cost.** A backup of a range with a stuck transaction fails after five minutes in place of one.
