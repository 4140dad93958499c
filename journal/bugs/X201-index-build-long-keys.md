# X201: an index build over long keys stopped nodes

**Found by.** A tester (a model), on real nodes.

**Symptom.** `CREATE INDEX` on 2,100 rows with keys of 240 KB stopped two of three nodes, and again at each restart, since any node resumes a build.

**Cause.** A page of `TableScan` ended after 2,048 rows or 4 MiB of results. Its result is one boolean a row, while the build keeps each row's key twice. The sweep of an index had the same mistake, with 256 rows.

**Fix.** Such a page also ends after 4 MiB of stored rows. That bounds the build's commands too. It ends only at a row that it has returned, or a large static row would end the scan. See [read budgets](../read-budgets.md).

**Test.** `TableScanTest`.

**Cost.** A build over rows above 2 KiB stores its progress more often. The first page that `ALTER` tests against a constraint is shorter there, so the full scan finds some violations instead.

**Upgrade.** A cluster in which 0.7.0 had stopped two of three nodes this way was restarted with the fix. It had all 2,100 rows, and finished the index.
