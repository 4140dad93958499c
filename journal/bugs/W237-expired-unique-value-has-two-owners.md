# W237: an expired unique value had two owners

- **Found by** a tester (a model), with a partition and clocks that were off by 300 ms.
- **Symptom.** After a claim of an expired value, its former row still had it, and a CAS on that row applied.
- **Cause.** The entry expired with its value, and a transaction's input omits what has expired. So the claim did not read the former owner, whose token was at an earlier time.
- **Fix.** A unique entry expires 24 hours after its value. A claim or a repair finds the former owner and reads it, so that both tokens pass one timestamp. The layout in a command records the rule, from feature level 0.8.0.
- **Cost.** Such a claim takes a second transaction, and needs the former owner's range. Entries of expired values take space for up to a day, as the outcomes of request IDs do.
- **Test.** `UniqueOwnerTest`.

| Option | Verdict |
|---|---|
| The claim reads expired entries | A compaction may have removed them at one replica and not at another. |
| The entry never expires | Right for any difference of times. But only the sweep would free it, at 256 entries a second for each node, so plain use with more expiring values would fill the disks. |
| A claim checks that all ranges have reached its time | One range without a majority would stop every claim. |
| **A retention** | Chosen. |

## What remains

- Cluster time must differ by less than a day between two sides of a partition. Slewing needs 500 days for that. It takes less only if one side was powered off for a day, and returns while it is still cut off. `claimAfterTheRetentionIsOrderedWithTheFormerOwner` is expected to fail.
- An entry that 0.7.0 wrote expires with its value, unless the value is written again.
- Queries by a non-unique index have a [similar gap](W343-query-omits-a-row-before-its-range-sees-it-expire.md).
