# W48: two joiners from one machine image ran as one node

- **Found by** a tester (a model), as a lead. A developer (a model) repeated it on real nodes.
- **Symptom.** Two nodes started from copies of a directory that had run once without joining. Both ran as node 4, incarnation 2, and so could create equal
  transaction IDs, until one quarantined its disk. No wrong answer was seen. `admin init` refused such nodes.
- **Cause.** The host ID is created at the first start, before any join.
- **Fix.** A directory that no cluster can know gets a new host ID at a new address. A first version did that for every directory without a cluster state, so a joiner that
  had missed its admission left an entry behind, as a second tester (a model) showed. An empty node now sends its ID only after a member has answered, and records that first.
- **Not covered.** An image that is taken between that answer and the join, which is the state of such a joiner.
- **Test.** `MachineImageTest`.
- **Cost.** A trailing field in `membership/identity`, the file `membership/disclosed`, and one more round trip in a join.
