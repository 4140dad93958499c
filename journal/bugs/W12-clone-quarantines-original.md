# W12: a clone made the original cluster quarantine its disks

**Found by** a model that tested real nodes. A cluster ran on copies of another's disks, at other addresses. One of its nodes restarted with the original's
seeds. Two running originals quarantined their current disks, and the majority was lost.

**Cause.** Both clusters have the same cluster and node IDs. The originals took the clone's node for a member that had moved, accepted its
cluster state, connected to the clones, and believed their reports of unknown runs. Requiring more witnesses would have saved the disks, but not the
registers, and would have weakened the check for old disks.

**What failed.** Two fixes let the receiver judge an unknown sender by that sender's cluster state, and by whether the member with its ID was down.
A model tester showed that a node which joined after the copy took the clone's `TRUNCATE`. A clone still took the schema of an original whose copy was down,
because the original's state really is an earlier state of the clone. Engine connections were not checked at all.

**Fix.** Of two nodes with different directories, the one with the higher epoch takes nothing, and sends its state. Only the other can decide.
It takes a state that leaves most members where it knows them. It takes any other only if all of these hold:

- The state lists it at its registered address, or at one that it has had since.
- The sender is a known member, or neither the members that moved nor a metadata majority still run.
- The sender has its versions of the schema and the roles.

If such a state says that the node was removed, it stops and stores nothing. It ignores a recovery that declares it lost if the survivor has answered it since.
Patches go only to admitted senders, and an engine handshake
counts only if both directories agree on both addresses.

**What cannot be decided.** A copy that has never registered another address has the disk of a rolled-back member, and so has a node that starts at the address
at which the other cluster lists its copy. Each is treated as one. Conversely, a rolled-back disk looks like an original if its node and most others have
moved since, and it starts elsewhere. It waits with a warning until it is erased.

**Tests.** `ClonedClusterTest`, which now gives each cluster its own database and has a random case; `AddressChangeTest`;
`TransportTest.nodeOfCloneAtAddressOfMemberIsRefusedAndProvesNoRollback`.

**Cost.** The file `membership/addresses`, and trailing fields in `RevisionReply` and the handshake. The first contact with a node that has moved or just joined takes
up to three more round trips. A node that returns after most others have moved waits 3 s. Nodes of earlier releases check nothing.
