# W48: two joiners from one machine image ran as one node

- **Found by** a tester (a model), as a lead. A developer (a model) repeated it on real nodes.
- **Symptom.** Two nodes started from copies of a directory that had run once without joining. Both ran as node 4, incarnation 2, and so could create equal
  transaction IDs, until one quarantined its disk. No wrong answer was seen. `admin init` refused such nodes.
- **Cause.** The host ID is created at the first start, before any join.
- **Fix.** A directory without a cluster state keeps its host ID only at the address of its last start. A new ID at every start was rejected: a founding member that
  crashed before it got the first state would never be that member.
- **Test.** `MachineImageTest`.
- **Cost.** A trailing field in `membership/identity`. A joiner that stops between its registration and the answer, and returns at another address, leaves an entry for `admin remove`.
