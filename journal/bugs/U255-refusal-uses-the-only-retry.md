# U255: the refusal of a sick node used the driver's only retry

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** Beside one sick node, 8 to 10% of the Java driver's repeated writes got `ReadTimeout`.
- **Cause.** A default policy retries once. The write needed that retry for its challenge on the next node.
- **Fix.** A node that sheds or drains answers those writes with `IsBootstrapping`, for which the driver counts no retry.
- **Cost.** If every node refuses, the driver tries them all, and reports that error in place of `Unavailable`.
- **Tests.** `JavaDriverTest.repeatedWritesSucceedBesideANodeThatShedsItsClients` and `SickNodeIT`.
