# W330: a restored row could hold a cell that its schema lacked

- **Found by** reading, by a model.
- **Symptom.** None was seen on a cluster. The next column that was added to the restored table would have shown the cell, perhaps as another type.
- **Cause.** Under clock skew, a write can have a lower timestamp than the `ALTER` that it depends on, and the restored point can lie between them.
- **Fix.** `FutureCellFilter` removes the cells of later columns, and of later fields of types that are not frozen. Taking the schema from a later time was rejected, because that may include the `DROP` which the user wants to undo. **Open:** a frozen value keeps a later field, which shows if the restored type gets another one. Such values can be keys, so cutting them could merge rows.
- **Cost.** A restore from an archive decodes the cell headers of each row.
- **Test.** `RestoredTablesTest.cellsOfLaterColumnsAndFieldsAreRemoved`. `laterFieldOfAFrozenValueIsRemoved` is expected to fail.
