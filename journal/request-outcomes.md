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

**The scope of a UUID is a token, not the cluster.** The first interface said that the same UUID with a different statement is an
error. That holds whenever the two requests share a token. For disjoint tokens, both would have to meet at one more token, derived
from the UUID, so every request with an ID would span two ranges. Measured in the simulator, with 1,000 sequential writes through a
replica, six nodes, and 0.3 ms for a round trip with its sync:

| | One token | With a token on other replicas |
|---|---|---|
| Messages per write, background included | 7.5 | 30.8 |
| Latency, all nodes up | 377 µs | 416 µs |
| One zone down: messages, latency | 6.2, 479 µs | 36.1, 786 µs |
| One zone down: writes on the slow path | 0 | 1,000 |

A request would also fail when either of two ranges has no majority, and a batch on a hot row would carry a token per request. Reuse on
disjoint tokens cannot apply one request twice or give a status two answers, because a transaction ID names its token and a retry has
the same tokens. The check would only report a bug in a client's ID generator, so it was not built, and the docs state the scope.
