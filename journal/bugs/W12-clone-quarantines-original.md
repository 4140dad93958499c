# W12: a clone made the original cluster quarantine its disks

**Found by** a model that tested real nodes. A cluster ran on copies of another's disks, at other addresses. One of its nodes restarted with the original's
seeds. Two running originals quarantined their current disks, and the majority was lost.

**Cause.** Both clusters have the same cluster and node IDs. The originals took the clone's node for a member that had moved, accepted its
cluster state, connected to the clones, and believed their reports of unknown runs. Requiring more witnesses would have saved the disks, but not the
registers, and would have weakened the check for old disks.

**Fix.** A node records each address at which it has run. It ignores control messages from a sender that its directory lacks at that address, and asks for the
sender's cluster state. If that lists this node at an address that it never had, the sender belongs to a clone. If it lists a former address, or none, the sender
is accepted only while the member with its ID is down.

A model tester then showed that a node which joined after the copy still accepted the clone while that member was down, and that the clone's `TRUNCATE` deleted
the original's rows. A state that has never listed the receiver must be an earlier state of its cluster. The sender is now ignored if that state's epoch is
not lower, if it registers the sender's present address and the receiver's state does not, or if the sender has been removed and has a newer register.

**What it does not cover.** A copy that has never registered other addresses is a rolled-back member, and is treated as one. A clone can take a newer register
from an original that has the clone's seeds, while that node's own copy is down. From reading, and not run: an original whose own address has changed since the copy
still relies on liveness if the clone lists its former address, and a clone node that has taken the original's cluster state passes for a member that has moved.

**Test.** `ClonedClusterTest`, in which `cloneIgnoresAnOriginalWhoseCopyIsDown` is expected to fail.

**Cost.** The new file `membership/addresses`. The first contact with a node that has moved or just joined takes one more round trip.
A removed node that returns after 64 further departures ignores seeds that joined after it left, so only older seeds tell it to stop.
