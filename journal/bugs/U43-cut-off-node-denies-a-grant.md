# U43: a cut-off node denied a permission that had been granted

- **Found by** a tester (a model), on real nodes.
- **Symptom.** The statement got `Unauthorized`, which no driver sends to another node.
- **Cause.** If the node could not refresh its roles before a denial, it judged by its old ones.
- **Fix.** The statement then gets `Unavailable`.
- **Test.** `RevocationTest.nodeThatCannotLearnOfAGrantIsUnavailable`.
- **Cost.** While the metadata range has no majority, a statement without permission gets `Unavailable` too.
