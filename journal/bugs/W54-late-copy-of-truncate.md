# W54: the late copy of a resent `TRUNCATE` erased acknowledged writes

- **Found by** a tester (a model), and again by another after the first fix.
- **Symptom.** The Node.js driver resent an idempotent `TRUNCATE` while one node was paused. That node then ran the first copy, and 100 rows that had been written since were gone.
- **Cause.** Statements on the schema and the roles stored no receipt, as [writes](W2-late-copy-of-a-write.md) do.

## First fix, and why it failed

Each attempt stored a receipt of a write in the metadata partition, and was judged as a write is. A speculative execution of Java driver 4 still erased a row that was
acknowledged 400 ms after the `TRUNCATE`, in 7 of 56 trials. A write's receipt commits with the write, so a copy that is not late may run. Here the CAS and the fence follow, and a pause
can delay either for any time. The permitted copy also became the receipt's origin, so its retry after a lost CAS was never suspected.

The same fix failed 2 to 32% of the truncations of 16 threads of one session with `ReadTimeout`: each retry was superseded by another thread, and the driver resends once.

## Fix

No rule depends on how long a statement takes. The receipt holds the last *group* of a client's equal statements.

1. Statements that are conditional on the same register version form a group, of which one CAS succeeds. One that has read an older version reads again.
2. Any other starts a group only after the responses of the last one were sent, and its driver has been asked 250 ms later to resend it. The resend is waived if all were on its own connection, or a minute earlier.
   A statement that changes nothing succeeds, and joins the group. One that fails gets its error after those 250 ms, without a resend.
3. A `TRUNCATE` replaces only the table ID that it first saw. If that is gone, it takes effect right after the statement that replaced it, and changes nothing.
   Unless it was permitted, it first waits for the group's responses, because its copy may be about to replace the new ID.
   Any other statement that loses its CAS leaves its group, and falls under rule 2 unless it was the last.
4. A group that follows another waits 50 ms before its CAS, so that the resends of other threads join it.

Without those 250 ms, 3 of 341 trials on overloaded CPUs still lost the row. In both that were traced, the driver had handled the request to resend 1 ms before the earlier response.

The metadata partition has 65,536 receipts, which replace each other.

## Found later

- CI: of two equal `CREATE TABLE`s of one Java session, the loser got `ReadTimeout` if it had the lower timestamp. That permits no retry, so its one resend was refused too. A failure now needs no resend.
  A statement also waits 4 s for the responses, not 1 s, before it gets `WriteTimeout`.
- A tester (a model): up to 3% of concurrent truncations failed in the same way, when another thread's group overtook them while they waited. Rule 3 now covers a statement that is not yet permitted.
- The same tester: gocql sessions in different keyspaces shared a group, and 36 of 96 parallel migrations timed out. The hash now has the keyspace.
- The same tester, by reading: a receipt above the version of a recovered register refused its statement for ever. It now does so for at most a minute.

| Rejected | Reason |
|---|---|
| Commit the receipt with the CAS, or give the CAS a deadline | A pause between the CAS and the fence erases the same rows. |
| Exempt a client that has two equal statements pending on one connection | An abandoned copy and the next request of one thread look the same. |
| Ask for the resend with `IS_BOOTSTRAPPING`, which no retry policy sees | The driver goes to the next node, where an abandoned copy could use the permission. |

- **Tests.** `ResentWriteTest`: `lateCopyOfASchemaChangeErasesNothing` and those after it, up to `equalStatementsOfGocqlSessionsInDifferentKeyspacesAreNoCopies`; `MetadataReceiptCommandTest`.
  On three real nodes, 2 to 64 threads truncated one table without an error. The tester's script lost no row in 88 trials on overloaded CPUs, too few to show the effect of the 250 ms.
- **Cost.** One more round for each attempt, and a command tag. A statement of Java driver 4 or gocql that repeats one within a minute is sent twice, and takes about 350 ms.
  If the Java driver's retry policy ignores `ReadTimeout`, it fails with that error unless it is prepared. After a crash of the earlier one's coordinator, it gets one `WriteTimeout`.
- **What remains.** As [for writes](W2-late-copy-of-a-write.md#what-remains), a response that was sent is taken as received, here after 250 ms. If threads of one client send the same statement concurrently and speculatively,
  an abandoned copy that reaches a node after that of another thread was refused there is taken for its resend (`truncationThatIsAbandonedBehindAnotherErasesNothing`, expected to fail).
  A concurrent `TRUNCATE` of the Java driver still gets `ReadTimeout` if it or its resend first reads the schema after a later one has applied.
