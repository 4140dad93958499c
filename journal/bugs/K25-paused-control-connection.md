# K25: DDL times out while the Java driver's control node is paused

- **Found by** the developers (models), in [the audit](../audit.md).
- **Cause.** The change is applied and answered. The driver then reads the schema through its control connection before it returns, and only the paused process could answer or close that.
- **Open.** No fix was built. A `Void` result would skip that read, and also the driver's wait for schema agreement, so that the statement would return with stale metadata: a wrong answer in place of a timeout.
- **Test.** `SchemaChangeIT.schemaChangeReturnsWhileTheNodeOfTheControlConnectionIsPaused` is expected to fail.
