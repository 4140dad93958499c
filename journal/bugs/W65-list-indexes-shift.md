# W65: several list operations in one statement hit the wrong elements

- **Found by** a tester (a model), on real nodes. Release 0.5.0 has it too.
- **Symptom.** On `['wood', 'iron', 'sword', 'shield']`, `DELETE l[0], l[1]` deleted the sword, and `DELETE l[2], l[3]` was refused. An index after a prepend or a removal
  was shifted too, and `SET l = l + [x], l = l - [x]` lost `x`.
- **Cause.** `ColumnEditor` applies each operation to the result of the previous one. Cassandra resolves indexes and removals in the row before the statement.
- **Fix.** The coordinator orders the operations (`ListOperations`): indexes from the greatest down, then removals, then additions. Existing commands keep their meaning,
  so replicas of every release and the journal's replay agree. No order expresses `SET l[0] = x, l = l - [x]`, which takes the new operation `SUBTRACT_UNASSIGNED`.
- **Unchanged.** The statements of a batch apply in order, as documented. Sets, maps and fields have keys that no operation shifts.
- **Test.** `ListOperationsTest`.
- **Cost.** Until every node runs 0.6.0, a statement that needs the new operation is refused, and a coordinator of an earlier release still has the bug.
