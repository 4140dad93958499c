# Outcomes of request IDs

## Problem

A retry must find the outcome of its first attempt, a status must never change, and outcomes must not accumulate: a hot
row produces 100,000 a second, and most tokens are never written again.

## Decisions

**The horizon is not stored.** The first design kept a retention horizon in each token, read by every request. But
commit timestamps never decrease on a token, so `commit timestamp - 24 h` is already a replicated value that only
rises. A request with an ID then costs one lookup and one put for each token. The price is a fixed retention: if it
could be raised, a request whose outcome had been deleted would be accepted and applied again.

**Two key spaces instead of a flag.** A reported status is kept for good. With a "reported" flag in the outcome, the
sweep would have to read every outcome before deleting it, and step over the flagged ones in every pass. Instead a
status query copies the status to a second key space, which requests never read. Outcome keys start with the UUID's
time, so everything expired is one interval. An `ABORTED` fence may expire like any outcome, because by then the request
is refused for its age.

An applied outcome is 31 bytes of key and 11 of value, before the store's prefix compression.

**The fingerprint covers the statement and the bound values, not the command.** Hashing the command is simpler and
wrong: it differs between retries after `now()` or a schema change. The statement is hashed through the text form of
its syntax tree, so a release that changes those records turns a retry across the upgrade into a "different statement"
error. It is still not applied twice, and the status query still answers.

**A sweep, not a compaction filter.** A filter would delete at different times on different replicas, by the local
clock, and the scrub would report the difference. The sweep submits commands, which judge expiry by the commit
timestamp. It uses point deletions, and an interval deletion only when one token fills a whole page with garbage, on the
expectation (not measured) that millions of small range tombstones would slow reads.
