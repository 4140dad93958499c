# W73: a resent write undid a later one after its crashed coordinator was removed

- **Found by** a model that read the code. It is a gap in [W2's fix](W2-late-copy-of-a-write.md).
- **Symptom.** On four real nodes, a script with the frames of Java driver 4 wrote 100 through node 4, and another client wrote 250. Node 4 was killed and removed.
  A resend 14 s after the first copy restored 100. Without the removal it got `WriteTimeout`. A real driver needs a request timeout that outlasts the removal.
- **Cause.** `ResponseChecker` took every response of a node outside the directory as sent. That also covered a decommissioned node that still drained its clients, and a new node that was not known yet.
- **Fix.** Only the coordinator's answer or its drain notice confirms a response. A node that has left is asked at [its last address](U39-repeated-decommission.md), and `CloneFilter` admits its answers.
- **Tests.** `ResponseCheckTest`: `removalOfACrashedCoordinatorConfirmsNoResponse` and the two after it.
- **Cost.** [U32](U32-repeated-writes-get-errors.md)'s one `WriteTimeout` for a repeated write no longer ends with the removal of the crashed node, but a minute after the earlier write.
  It also follows a decommission whose drain did not finish.
