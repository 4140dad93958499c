# W311: an indexed write could get a definite error and still apply

- **Found by** a model, from reading. It was not shown on real nodes.
- **Cause.** A write with a request ID whose preferred coordinator falls silent runs again elsewhere, and its `Request` then reports every failure as a timeout. If that second execution asked for more index keys,
  or could not prove its ID, the write was submitted as a new request. That one could fail with `Overloaded` while the first copy still applied.
- **Fix.** `Command.isProvisional` names such results, and a request that may have run elsewhere reports them as a timeout.
- **Cost.** The client must resend the write in that case.
- **Tests.** `ForwardingScenarioTest.provisionalResultOfASecondExecutionIsATimeout` and `IndexTest.resultThatAsksForKeysIsProvisional`.
