# W65: several list indexes in one statement (not a bug)

- **Reported by** a tester (a model). On `['wood', 'iron', 'sword', 'shield']`, `DELETE l[0], l[1]` leaves `['iron', 'shield']`, and `DELETE l[2], l[3]` is refused.
  The report assumed that Cassandra resolves each index in the row before the statement.
- **It does not.** Two models ran such statements on a real node of Cassandra 5.0.9. It applies the operations of one statement in order, with the same results and errors as release 0.5.0.
  Of 24 cases, two had other results, and both are documented differences: of two values for one element Cassandra keeps the greater, and the statements of its batches all see the earlier list.
- **Tried and undone.** The coordinator ordered the operations so that they referred to the earlier list. That changed what applications of Cassandra and of 0.5.0 delete. It was built before the assumption was checked.
- **Test.** `ListAnswersTest` has Cassandra's answers.
