# U53: a harmless resend gets `WriteTimeout` after an unrelated `ALTER`

- **Found by** a tester (a model), on real nodes. It comes from the fix of [W74](W74-late-copy-after-alter.md), which was kept because that bug gave wrong answers.
- **Symptom.** The Node.js Mapper resent inserts while a node was paused. After a `DROP` of a column that they did not name, about 20 got `WriteTimeout` in each of two runs.
  So did emulated resends of `INSERT JSON` after `ALTER TABLE ADD`, and of a type's value after `ALTER TYPE ADD`.
- **Cause.** The receipt's digest covers the whole encoded command, which those changes alter.
- **Open.** The digest should cover only the cells that the command writes. That was not tried.
- **Test.** `StampedWriteTest.copySucceedsAfterAColumnThatItDoesNotNameIsDropped` is expected to fail.
