# U210: a pong from before a reboot froze a peer's credit

- **Found by** `simulate`, as `QUIESCENCE` in seeds 21892, 22893 and 79912 at `9fa440ff`. Not seen on real nodes.
- **Symptom.** An engine pinged a peer without end, and counted it as congested.
- **Cause.** The pong carried the monotonic time of the previous boot, which was higher. Every later pong looked outdated, so the credit kept its value, here zero.
- **Fix.** A pong with a time in the future is ignored.
- **Test.** `RoundTripsTest.pongToAnEarlierRunDoesNotFreezeTheCredit`.
