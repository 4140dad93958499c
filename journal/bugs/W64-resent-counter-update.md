# W64: a counter update that the Python driver resent applied twice

- **Found by** the developers (models).
- **Symptom.** After three kills of a node under load, 3 of 48 counters exceeded the number of their updates.
- **Cause.** The driver resends any statement when its connection closes, and counter updates stored no [receipt](W2-late-copy-of-a-write.md).
- **Fix.** They store one if that driver sent them. Two processes can send the same update in one microsecond, so the second runs if the first one's response was sent and the counter has changed again within 50 ms.
- **Found later** by three testers (models). The second ran after a drain, and after a proxy had closed only the client's side. A drain of that driver now counts as an abort, and an idle counter refuses the second.
  The resend of the second of two such updates checked the first one's response; the receipt now names the second.
- **What remains.** The update of a busy counter applies twice if it is resent within 250 ms, while the node sees its connection as open or a third process has used that microsecond. Those are the frames of
  separate processes. Refusing them all would fail one update in a hundred at 10,000 a second, without any fault.
- **Tests.** The counter tests of `ResentWriteTest`. On real nodes, no counter was wrong, and 7 updates got `WriteTimeout`. That of a busy counter whose connection looks open is expected to fail. The delay of the drain's announcement has no test.
- **Cost.** That of a receipt, for each counter update from Python. An update that coincides with another process's takes 50 ms longer, and gets `WriteTimeout` if the counter is otherwise idle: 15 of 393,860 updates,
  with four processes that all moved to a new counter each millisecond. A stop takes 250 ms longer.

## Release 0.7.0

Fixed by the [history](../write-histories.md). The second update of a busy counter gets a timeout that the driver retries only after a first attempt, so a resend fails and another process succeeds.
