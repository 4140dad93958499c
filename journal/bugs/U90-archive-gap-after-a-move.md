# U90: the archive has a gap after a range moves with a stuck token

**Found by** `simulate --archive --ring-changes`, at a replication factor of 1.

**Cause.** A transaction was stuck, so its token was an exception of the range's completeness. The only replica then gave the range up, and closed its unsealed interval at the lowest completeness.
The new replica claimed only what follows the highest bound of its copy. Nobody sealed the 9 s in between. It needs no move: three replicas have the same gap if the watermark passes each of them while the token is stuck.

**Effect.** Those times could not be restored. No row of the cluster was lost.

**Fix.** Both ends of a `LogInterval` are bounds with exceptions, like the watermark. The old replica seals the other tokens, the new one the stuck token, and readers join the intervals token by token.
A stuck token thus no longer keeps the rest of its range in the journal either. Making a move wait for its source was rejected, because it does not cover the case without a move.

**Test.** `ArchiveScenarioTest`, and the planted bug `archive-skips-stuck-token`.
