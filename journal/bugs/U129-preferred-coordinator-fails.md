# U129: forwarded commands time out if their coordinator fails

- **Found by** the developers (models), as the cost of [preferred coordinators](../preferred-coordinators.md).
- **Symptom.** The preferred coordinator of a contended group crashes, or pauses for longer than the request timeout. The commands without a request ID that it had, or got in the next 50 ms, time out, although their clients use healthy nodes.
- **Cause.** The sender cannot tell whether such a command has run, so it must not run it elsewhere. Before, each failure hit that node's own share of the commands. Now it hits all of a group's, or none.
- **Mitigation.** Commands with a request ID continue elsewhere. A node that has not responded recently gets no command, and a graceful stop fails none.
- **Test.** `ForwardingScenarioTest.restartedCoordinatorDoesNotRunARepetition` asserts the timeouts.
