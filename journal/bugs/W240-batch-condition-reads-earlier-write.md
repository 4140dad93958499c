# W240: a condition in a batch tested the state after earlier statements

- **Found by** a tester (a model), on real nodes of 0.7.0.
- **Symptom.** `SET copy = owner IF owner = 'alice'` failed after an earlier statement of the batch had changed `owner`.
- **Cause.** The exception for debits applied to every column that the statement reads.
- **Fix.** It applies only to the columns that the statement calculates, or calculates with. The coordinator decides this, so both releases run the command alike.
- **Cost.** None.
- **Test.** `EvaluationOrderTest.batchConditionShowsEarlierStatementsOnlyForArithmetic`.
