# U5: a healthy node stayed down at its former address

- **Found by** a tester (a model), on real nodes.
- **Symptom.** After its second address change, during a partition, all peers listed the node as down for good.
- **Cause.** A node stops sending its address with each ping once that is registered. Peers still had the gossiped former address, which overrides the registered
  one, and statuses are repaired only in the answer to a ping, which went there.
- **Fix.** A node that receives its own status with a former address answers with the current one.
- **Test.** `AddressChangeTest.peersLearnSecondAddressThatWasRegisteredWithoutGossip`.
- **Cost.** None.
