# U12: prepared statements fail on a recreated table while nodes of 0.4.0 remain

- **Found by** a model that tested real clusters.
- **Symptom.** A table is dropped and created with another column type during an upgrade from 0.4.0. Even a new driver instance then gets "ID mismatch" on some nodes.
- **Cause.** Later releases add the new type to the ID, and 0.4.0 does not.
- **Fix.** None is safe. A node of 0.4.0 gives one ID to the preparations before and after the change, a driver needs one ID on all nodes, and a value carries no type.
  So a node that serves the new client also stores the old client's values as the new type. Refusing such DDL during the upgrade would only fail another valid request.
- **Test.** `StalePreparedStatementTest.idOfARecreatedTableIsThatOfRelease04WhileItsNodesRemain`, expected to fail.

**In 0.7.0.** The trigger is gone, because this release [runs beside 0.6.0 only](../feature-level.md).
