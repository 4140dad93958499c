# U14: `COPY FROM` refused its own export

- **Found by** a model that tested real clusters.
- **Symptom.** A list of 12,000 items exceeded the limit of 200,000 tokens.
- **Cause.** Cells were parsed under the limits of a statement.
- **Fix.** `ConstantParser` reads cells with no limit on length. It builds no parse tree, which has six nodes for each element.
- **Test.** `CellTextTest.readsCollectionsBeyondTheLimitsOfAStatement`.
- **Cost.** None.
