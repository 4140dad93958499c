# X34: a new message type reached an old peer before the handshake

- **Found by** a tester (a model), once, beside U38.
- **Symptom.** A node of 0.4.0 threw `ArrayIndexOutOfBoundsException` on a `RepairRequest`.
- **Cause.** A link encodes messages while it connects, and the filter took an unknown version for the newest. That held for every type of the versions 5 and 6.
  The control messages of 0.6.0 are not affected: they wait for the end of the upgrade.
- **Fix.** An unknown version counts as the lowest. The link drops the message, and still connects.
- **Test.** `TransportTest.newMessageTypeIsSentOnlyAfterTheHandshake`.
- **Cost.** Such a message is lost, like any on a broken connection, if it is a loop's first to that peer.
