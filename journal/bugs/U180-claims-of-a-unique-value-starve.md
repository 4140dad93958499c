# U180: concurrent claims of a unique value starved

- **Found by** a developer (a model), as a cause of [U152](U152-unserved-requests-in-verify.md).
- **Symptom.** Without a fault, claims of eight names that were released at once took 1.5 s at the median, and 4% of all index writes took nine attempts or more.
- **Cause.** A claim must declare the row that the entry names. One claim of a batch won, so all later ones lacked its row. When they returned with it, it had released the name, and again one won.
- **Fix.** A command may read an owner's row that an earlier command of its batch has written (`Workspace.isWritten`). Every replica executes the same batch, so that is deterministic.
- **Gain by itself.** Four nodes on 4 CPUs, one run each: 2.3 commands over several tokens for each index write became 1.3, and no write took more than seven attempts.
- **Test.** `IndexTest.ownerThatTheBatchHasWrittenNeedsNoSecondAttempt`.
