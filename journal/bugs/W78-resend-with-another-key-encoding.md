# W78: a resend applied twice, because its key had other bytes after the upgrade

- **Found by** a tester (a model), on real nodes. It was new in 0.6.0.
- **Symptom.** An earlier release applied a request with an ID whose partition key was `-0.0` in JSON, or a varint such as `-(25)`. Its resend through 0.6.0 added a second row.
- **Cause.** Fixes of literals changed the bytes of those keys, and so the token that holds the outcome.
- **Fix.** A request with an ID and such a term is also planned and bound as each earlier release did (`LegacyEvaluation`). If that gives another first token, `LegacyKeyLookup` looks for the outcome there before the request runs.
  While a node of that release may remain, it would apply a resend at its own token. That token then stores a refusal, unless it has an outcome.
  A second tester (a model) applied it twice after the sweep had deleted that outcome. An ID past its retention that has no outcome at a former token is now refused as unknown (`RenamedKeyResendTest`).
- **Rejected.** The old bytes would bring back the bug that `-(25)` and `-25` name different partitions.
- **Test.** `RequestRetentionIT.resendWhoseKeyThePreviousReleaseEncodedDifferentlyAppliesOnce`.
- **What remains.** A row keeps the bytes that it was written with, so the same expression no longer names it, in a read or a status query. By reading, a resend is not found if its table's partition key has changed too, or if it also has [input that is now refused](W71-abbreviated-year.md).
- **Cost.** Two more plans for such a statement. If its token differs, one or two more commits, and `Invalid` during the upgrade.

**In 0.7.0.** The [ID cutoff](../feature-level.md) replaces the old evaluation: such a resend or status query gets an error, and never runs. Writing such rows again is a step of the upgrade to 0.6.0.
