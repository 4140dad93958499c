# X247: a write with a computed element key threw in a committed command

- **Found by** the developer (a model), by reading, and confirmed in a unit test. It was not run on real nodes.
- **Symptom.** In the hour after an upgrade from 0.6.0, `UPDATE … SET m[column] = 1` without a request ID threw `NullPointerException` during its execution, as it would on every replica.
- **Cause.** Receipts are still in use then, and `BindingDigest` required a constant key.
- **Fix.** It omits the key and the value of such an operation. No release has a result for that command, so none can differ.
- **Cost.** None.
- **Test.** `StampedWriteCommandTest.writeWithAComputedElementKeyExecutes`.
