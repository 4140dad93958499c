# U36: a cancelled replacement claimed its predecessor's address

- **Found by** `simulate --ring-changes --seed 2462`. It was not shown on real nodes.
- **Symptom.** Two members had one address.
- **Cause.** `admin cancel` gives the address back to the original node. A coordinator with outdated liveness accepted it while the replacement ran.
  The replacement took the change for a move of its own, and gossiped the address as new. The simulator also failed on a vacated address.
- **Fix.** A cancelled replacement does not gossip the address that it has vacated.
- **Test.** `ReplacementTest.replacementThatIsCancelledAsItStartsDoesNotClaimTheAddress`.
- **Cost.** None.
