# Expiry in compactions

## Problem

The [sweep](reclamation.md) read every row, read each victim again, and deleted it through consensus. In a run of 71 minutes it deleted 4,400 rows a second while 8,000 arrived, and made about 60% of the
file reads. Disk use and reads never levelled off, and no metric showed it.

## Options

| Option | Verdict |
|---|---|
| A faster sweep | Its cost stays a read and a share of a transaction for each row. |
| Outcomes in files by time, which are dropped whole | Not built. It helps neither TTLs nor dropped tables, and copies, backups, the archive and the scrub would each need a second store. |
| A compaction filter that uses the local clock | A wrong clock would delete live rows. |
| **A compaction filter below a bound of the range** | Chosen. |

## Why replicas may differ in their garbage

A replica gets a bound `B` from a read of the range and a barrier: it has durably applied every transaction that was proposed up to `B`, and a majority is complete that far. It may then remove what has expired at `B`.

| Observer | Why it sees no difference |
|---|---|
| A transaction | Its input omits what has expired at its *proposed* timestamp. That is above the bound of every replica that can still supply rows for it. The commit timestamp is not known when rows are read during the vote. Limits count the remaining rows only. |
| A read | Its probes return a completeness of at least `B`, so a row that another replica lacks is expired or unsettled, and never live. |
| A request ID | An outcome is removed only if the range's [horizon](request-outcomes.md) contains its time. A command ignores such an outcome even where it is still stored. One transaction a minute extends each horizon. |
| The limit on a command's input | The input cannot omit outcomes, because only the horizon tells which are garbage, and that is in another token. So an ID past retention gets the same result for an oversized input as for a removed outcome, and the coordinator tells the two apart afterwards. |
| A statement on a dropped table | The bound's read waits for every statement of an older schema. |
| The scrub | It omits what has expired at the watermark. |
| A node of 0.6.0 | Nothing is removed below feature level 0.7.0, and replicas refuse the epochs before it. Until then a simple sweep runs. |

A deletion that a query has started can race with a `DROP`, and then writes different rows of the dropped table at two replicas. Nothing reads them.

## What went wrong

- RocksDB's Java class for a filter factory corrupted the heap at the first `open`: the library called its destructor in place of `ValidateOptions`. Both the factory and the filter now come from the C interface.
- A callback attaches RocksDB's thread to the JVM, and such a thread can deadlock the exit of the process. The filter's destructor detaches it.
- The table index skipped writes that replace a cached row. The cache can now hold a row that the files have lost, so a scan would have missed its rewrite.
- A transaction cannot have a limit on the garbage that it skips, because replicas would disagree on it. Instead a replica that skips 2,048 rows in a run submits their deletion.
- New writes reach an old file late or never. A thread samples 16 blocks of five files a second, and rewrites a file of which a quarter is garbage. The same samples give the backlog.
- The bound's read first covered the whole range every minute, which took 5% of a busy node's CPU time. It now does so only after a start or a schema change.
- Indexing every write for the sake of that scan took 1 to 2.5% of the main job's CPU time. Only tables from which a compaction has removed a row now pay it.
- `verify` first passed without a single compaction. Its scenario `expiry` has rows of 50 KB, and 4 to 10 compactions on each node in 40 s.

## Results

`scripts/ScanAndExpiry.java HOST retention 20000 SECONDS` writes 20,000 unique keys a second, with 200 bytes, a TTL of 60 s, and a request ID that is dated so that its retention ends after 60 s. About 370 MB are live.

Three nodes of one loop and 256 MiB of storage memory shared three overloaded CPUs with the generator. This run preceded the cheaper reads of bounds and of new IDs.

| Minutes | 2 to 5 | 5 to 8 | 8 to 11 |
|---|---|---|---|
| A node's rows (MB) | 638 to 872 | 667 to 932 | 752 to 901 |
| Indexes and filters (MB) | 18 to 23 | 19 to 23 | 21 to 24 |
| Resident memory (MB) | 1,109 to 1,138 | 1,142 to 1,157 | 1,166 to 1,219 |
| File reads for a write | 0.014 to 0.035 | 0.014 to 0.032 | 0.013 to 0.029 |

No request failed. The p99 of 30 s was between 50 ms and 1.6 s, and the worst intervals mostly had a pass, so that run says nothing about latency. Resident memory still rose; a profiler was attached in the last two minutes.
The callback of the filter was a quarter of a compaction's CPU time.

With both changes, 10 minutes on those CPUs stayed at 526 to 1,046 MB of rows, 0.007 to 0.010 file reads, and 1,111 to 1,154 MB of resident memory.
One run on a quiet machine, with two loops on each node, unpinned, and 1 ms between zones, had no error:

| Seconds | 90 | 120 | 150 | 180 | 210 | 240 |
|---|---|---|---|---|---|---|
| p99 (ms) | 4.5 | 5.4 | 5.6 | 4.0 | 5.1 | 7.2 |
| Rows (MB) | 578 | 653 | 621 | 759 | 680 | 666 |
| Resident memory (MB) | 1,401 | 1,414 | 1,419 | 1,422 | 1,424 | 1,421 |
| File reads for a write | 0.020 | 0.010 | 0.010 | 0.007 | 0.008 | 0.009 |

`head 1000000` took 4.9 s for the first query on those CPUs, and 8.5 ms afterwards. A transaction with `LIMIT 1` blocks its token while it skips such a run for the first time.
