# Unmerged work

These patches have not passed the whole test suite, and are not part of the product. Each applies to its base commit. Several add their own journal entry, with what remains.

| Patch | Base | Contents |
|---|---|---|
| [cheaper-histories](patches/cheaper-histories.patch) | `76c90071` | Java resends stay suspected after their history entry is dropped; a cheaper write history |
| [engine-tuning](patches/engine-tuning.patch) | `815723cc` | Background messages share a later frame; the engine's profile |

[Preferred coordinators](preferred-coordinators.md) and [restores by ingestion](restore-imports.md) describe three more.

In three runs on a busy machine at 5,000 operations a second, `engine-tuning` saved a fifth of the peers' TCP segments, and raised the p99 by 0.5 to 1.3 ms. Its effect on CPU time was within the noise.
