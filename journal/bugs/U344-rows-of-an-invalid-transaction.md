# U344: rows read for an invalid transaction get a later label

- **Found by** a developer (a model), in a campaign with [more drops](../patches/campaigns-with-more-drops.patch): seed 4016 at `caed97fd`.
- **Symptom.** The simulator reported `ROW_LABELS`. No client was affected, because the rows went to a transaction that could no longer commit.
- **Cause.** A read after the dependencies assumed that only its own transaction can be applied next. That transaction was abandoned, and its retry was applied at a lower timestamp during the read.
- **Fix.** `RowSource` discards the rows if any transaction was applied during the read.
- **Cost.** One lookup of the frontier for each such read.
- **Test.** That seed failed without the fix, and passes with it. No scenario forces the schedule, since scenarios have no slow reads.
