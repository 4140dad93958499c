# U259: a table restore without `--time` could not resume

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** The command was killed just after it had created its table. Repeating it failed with "table exists".
- **Cause.** The chosen time was stored in a later step, so the second run chose another.
- **Fix.** The schema change that creates the table also stores the time and the selection.
- **Cost.** None.
- **Test.** `InterruptedRestoreIT`.
