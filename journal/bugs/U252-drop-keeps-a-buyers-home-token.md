# U252: a drop stays slow after its buyers have stopped trading

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** In two of three runs, a drop had not regained its rate 10 s after the last trade. It stayed at 3,072 purchases a second, and reached 5,150 with the cause switched off.
- **Cause.** The trades merged the drop's token into a group whose home token was a buyer's. Forwarded purchases and their results carried that home token, so senders and coordinator kept renewing the link in each other's `ContendedTokens`.
- **Fix.** A command goes to [the home of its heaviest token](../homes.md). Only a command with two comparable tokens renews a link, and a hint carries its remaining lifetime.
- **Cost.** A drop and a group of its trading buyers have two coordinators, whose batches wait for each other.
- **Test.** `SharedBuyerScenarioTest.dropReturnsToItsOwnHomeTokenAfterTheTrades`, `HomeScenarioTest` and `DistantDropLoadTest`.
- **Rerun.** The script passed once, on a saturated machine: 3,468 purchases a second after the trades, and 3,038 before.
