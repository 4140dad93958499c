# The audit

A model that had written none of the code read it against the sources of RocksDB, Netty and the Java, Python and Node.js
drivers, tried requests at the stated limits on a real cluster, reviewed the design, and followed the README and the operations
guide from a fresh clone.

## Limits that held one at a time, but not multiplied

Reading found nothing wrong with any single limit. The defects were in their products.

| Request, within every stated limit | Result | Change |
|---|---|---|
| A failed conditional batch with a request ID, over 300 partitions with rows of 8 KB | Its 2.4 MB result was stored in each token: 720 MB. **All three nodes ran out of memory, and again after a restart**, since a committed transaction must execute. | If the copies would exceed 256 KiB, only the first token has the result, and the others the status. The same batch over 1,000 partitions is answered in under a second. |
| `UPDATE` or `SELECT` with an `IN` that names gigabytes of rows | The same by reading: an execution holds all its input. | A request that names more than 64 rows measures them first, and is refused above 192 MiB. |
| 1,024 concurrent updates of one column, in large rows of one partition | By reading: one batch, whose outcome could exceed the journal's queue. | A batch ends after 32 MiB of written rows. |
| 3,000 concurrent reads of 4 MB values, through a stock driver | A node exhausted 4 GiB of direct memory and stopped. To stop reading a connection does not stop the responses to what has started. | Byte budgets for unanswered requests and unsent responses. The same load now gets `Overloaded`. |
| Writes through a node whose disk stalls | It ignored its peers at 64 MiB of unsynced records, but appended its own votes until storage stopped at 256 MiB. | It answers `Overloaded` from 64 MiB. |

Options for the size of an execution's input:

1. **A quota for each token, enforced where the rows are read.** Deterministic, but one large row among 1,000 small ones would
   be refused, and so would the other commands of its batch.
2. **A running total in the executor.** Exact, but the rows still cross the network before they are counted, and the store
   reads all spans of a token in one call. It needs sizes in `Rows`, a result for a command that did not run, and a way
   to split a batch before it executes. Not built.
3. **Measure with unlogged reads before proposing.** Chosen. It changes nothing in the protocol, and costs requests of up to 64
   rows nothing. Rounds grow fourfold, so 8,192 rows take five.

That check is per request, and concurrent requests share a transaction. 400 concurrent updates of 3 MB rows in one partition
stopped three nodes with heaps of 768 MiB, and again within seconds of their restart. Options:

1. **Few rows in a batch.** The coordinator does not know their sizes, so the limit would be about 64, and a drop needs hundreds.
2. **Adapt the batch size to the sizes seen.** A partition with small hot rows and large cold ones defeats it.
3. **Skip a batch above a limit, and propose its commands again.** A node of the previous release would execute the same batch.
4. **Read and run one command at a time.** Chosen. The outcome does not depend on it, so each executor decides alone. The row
   store abandons a read at 64 MiB, and a remote replica answers `RowsTooLarge`. A reply names its command, because a late
   one for another command would pass for absent rows. The stopped cluster started and served with this change. Under the same
   load it stayed up, though most of those requests timed out. A quarter of the simulator's runs set the limit to 100 bytes.

The first version gave each token the whole 64 MiB. An independent check stopped a node again, with 40 batches that shared one
partition and each read 60 MB of another. The tokens now share the limit equally. The same 40 writes as separate transactions
also exhausted a heap of 1 GiB. A size is known only after the read, so a budget would have to block reader threads. Instead, a read stops at
1 MiB, and is repeated after the commit, one at a time in each engine. Such a transaction reads its first large row up to three times.

One request could also block two partitions permanently: an `UPDATE` of 18 rows of 16 MB in each, on disjoint replicas. It was too
short to be measured, and neither partition's rows fitted the 256 MiB of a message. Such a request is now measured too. Measuring every
request above 15 rows would be simpler, but adds a round trip to the common batch in one partition, whose replicas need no message.

## Errors and retries

| Assumption | What the driver does | Change |
|---|---|---|
| `TruncateError` can report a `TRUNCATE` that was applied but not confirmed. | Python resends after it, and the second `TRUNCATE` erases the writes since the first. | `WriteTimeout` |
| A defect during a schema or role change can be a `ServerError`. | Python resends. The test for this also found an exception that left a `DROP` without any answer. | `WriteTimeout` |
| A stale paging state is a protocol error. Paging across a `TRUNCATE` makes one. | Python closes the connection, and resends every other write that was on it. | `Invalid` |
| The payload key `request-id` is ours. | The Java driver's optional `UuidRequestIdGenerator` overwrites it. Ignoring such a value would silently drop `rondo-client`'s ID. | The error names the option. |
| A result without `[applied]` means applied (Python and Node.js recipes). | `BEGIN TRANSACTION` has no such column, so a false `IF` was reported as applied. | They query the status. |
| After an error, the status of the ID is the write's outcome (all three clients). | If the ID belongs to another statement, it is that one's outcome. `rondo-client` showed it only on a loaded machine, with a hedge in flight. | That error is final. |

## Durability and native code

The journal and the row store had no mismatch. Checked: the order of file, rename and directory syncs; the rewrite after a
failed sync; that `PERSISTED_TIER` skips memtables when RocksDB's log is off; prefix seeks in both directions; `keyMayExist`
without a block cache; which background errors reach the next write; and the lifetimes of iterator bounds and Netty buffers.

- `COPY TO` renamed an unsynced file over the old one. A new backup directory, the certificate authority's key and the source
  directory of a quarantine were not synced. One class now does all of this, and an architecture test forbids other renames.
- Rows that enter RocksDB as an ingested file exist only through its manifest, whose reader takes a truncated last record for the
  end. The draft of [ingestion](streaming-rate.md) would not have noticed that loss; it now does.
- Netty unpacks its epoll library into the temporary directory. On a `noexec` mount, and on ARM, it would silently use NIO, which
  has no `TCP_USER_TIMEOUT`. The build now unpacks it for both architectures. Neither case was run.

A client that died within a large frame kept its share of the 128 MiB for partial frames until TCP keepalive ended the connection,
and a paused one for ever. Such a frame is now refused after 10 s. Closing the connection would be simpler, but leaves its other
writes in doubt, and a timeout since the last byte would not stop a slow sender.

## Design

Module boundaries hold, no file has more than 600 lines, and a search by name found no unused method or class. Of 224 pairs of
similar passages, 211 were alike only in shape, mostly constructors and message codecs. Merged: two sets of durable file
operations, three workspaces over a map, two varint encoders, five read calls of the history recorder, two test clocks, and a
recursive delete that Commons IO has. About 25 metaphors and vague words in names became technical terms.

## As a new user

The demo, the local cluster, the tarball, and the guide's certificates, `init`, `superuser`, backup, join and decommission worked
as written, the nodes under an unprivileged user. `useradd` and systemd were not run. A missing or unreadable TLS file was
reported as an invalid certificate, and now by its cause. The guide lacked the `chown` and a way to check a new cluster. A first
start that failed fixed `loop_count`. A directory that has never run as a member now starts anew if the count differs. A second pass, as a user
of scripts, found that the ASCII locale corrupted the text of `shell -e`, that output to a full disk ended with status 0, and that
`admin --host` ignored its port, and so could reach another node.

## Build time

`.ci/run` took 850 s on 32 cores. About 60% was integration tests that ran one at a time and mostly waited for timeouts. `bin/test`
now builds one module and runs one test class for every four cores, each cluster on its own loopback subnet. No check changed.
Two cores run everything in sequence, as before. It was timed only at low priority on 14 cores that other work kept busy, so with
three classes at a time: `bin/test` took 411 s, and later, with more tests and a load average of 45 to 90, `.ci/run` took 700 s from a
fresh clone, with 47 minutes of CPU time. The longest class, `NodeCommandIT`, took 155 s there. On two CPUs, `.ci/run` of 0.3.0 passed in
21 minutes 45 s from a fresh clone with a warm Maven cache. `rondo-cli`, which has the integration tests, took 15 minutes of that.

## The second audit, after 0.3.0

Another model read the client path, the row store and most of the engine's changes since 0.2.0, but not the journal, and ran clients that had never been run.

### Clients

Each of three new clients found a defect. Maven Central's last full Cassandra distribution is 4.0-alpha2, whose cqlsh
needs Python 2.7 and builds `DESCRIBE` itself. Debian and conda-forge have none.

| Client | Worked | Failed | Change |
|---|---|---|---|
| cqlsh 5.0.1 | TLS, login, conditional results, `COPY` both ways, `DESCRIBE` and running its output | `LIST`, which looks up `system_auth` to format the result | `system_schema` lists that keyspace. Reserving the name would hide one that a user has created. |
| Java driver 3.11.5 | statements, paging, the token map | a stack trace for each table, and no table options | Four more columns in `system_schema.tables` |
| gocql 1.3.2 | CAS, batches, paging, metadata, request IDs | any row with an unset `time.Time`, which it sends as no bytes | A null timestamp |

### Open items

| Item | Finding |
|---|---|
| Concurrent large writes time out | A congestion collapse; see [large writes](large-writes.md). |
| DDL times out with a node paused | Only if the Java driver's control connection is to that node: 3 of 3 `CREATE`, `ALTER` and `DROP` timed out there, and 0 of 15 otherwise, at 1.1 s each. The driver reads the schema through that connection before it returns. Answering without a schema change would skip that wait, but leave the driver's metadata stale after every statement. Not changed. |
| `batch:200` fails under saturation | Not reproduced in six runs, each after gigabytes of large values. RocksDB logged no write stall, and a node's row backlog stayed below 55 of its 134 MB, so neither suspicion is confirmed. Untested: the disk is mounted with `discard`, so the deletion of compacted files may stall syncs. |
| A scan of a small table is slow | It reads every row of every table, a megabyte at a time: 3 s beside 2 million rows, on two CPUs. |

Options for that scan:

1. **End a page after a second.** Pages would be short or empty, and a program that reads only the first page of a small table would silently lose rows where it now gets a timeout.
2. **Filter at the replicas, and read ranges in parallel.** A constant factor, and one careless query would then occupy every disk.
3. **An index from table to tokens in the row store.** The only fix of the cause. It needs a new format, a backfill, and a second put for each new partition. Not built.
4. **Split the query by token in `COPY TO`.** Built. With a timeout of 2 s beside 4 million rows, the single query timed out, and the export finished in 9 s.

### Design and first use

A search by name found no unused method. The 11 pairs of similar passages that were added since 0.2.0 are alike only in shape. Three copies of a write's size became one method.

The demo, the quick start, and the guide's certificates, `init`, `superuser`, backup, restore, join, decommission and restart worked from the tarball, under an unprivileged user and
without systemd. The tarball lacked the examples that its documents link to. `bin/package` failed in one of two runs, on a write timeout in `bench`, at about the time at which other work stalled the
disk for 2 to 3 s. Only schema changes were not repeated, and now they are.
