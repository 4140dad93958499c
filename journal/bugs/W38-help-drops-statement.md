# W38: `HELP` dropped the next statement

- **Found by** a model that tested real clusters.
- **Symptom.** In a script, the statement after `HELP` without a semicolon did not run.
- **Cause.** Only the prompt knew that `HELP` needs no semicolon.
- **Fix.** `Script` ends the command with its line.
- **Test.** `ScriptTest.helpEndsWithItsLine`.
- **Cost.** None.
