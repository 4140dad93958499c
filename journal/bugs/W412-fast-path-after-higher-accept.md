# W412: a write could commit at two timestamps after a disk rollback

- **Found by** the model checker, in schedule 467,715 of `two-shard-barrier-reboot-sliced`. The schedule has no sliced transaction, and the rule is that of 0.7.0. It was not reproduced on real nodes.
- **Symptom.** A replica votes no, and reboots on an older disk before its peers get the proposal. The coordinator sends `Accept` for the higher timestamp. The replica then gets a duplicate of the proposal, and votes yes.
  The coordinator then commits at the proposed timestamp and answers, while a recovery commits the accepted one.
- **Cause.** The unanimous path stays open during the slow path. That relied on a replica voting only once.
- **Fix.** Once an `Accept` has been sent, the unanimous path needs the accepted timestamp to be the proposed one.
- **Cost.** None.
- **Tests.** `CrashVectorScenarioTest.yesVoteAfterTheRebootDoesNotContradictTheSlowPath`, and `yes_vote_after_a_reboot_contradicts_the_slow_path` in the model.
