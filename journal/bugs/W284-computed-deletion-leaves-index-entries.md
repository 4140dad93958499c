# W284: a deletion by a computed key left its index entries behind

- **Found by** a tester (a model), on real nodes of 0.7.0. `IndexPropertyTest` had exempted the case.
- **Symptom.** The entries counted toward the 500 rows of a snapshot until a query or the sweep deleted them. After a deletion of 1,200 rows, a query for one moving row returned none or two.
- **Cause.** The command did not read the row, so it could not tell the coordinator its entries.
- **Fix.** Such a deletion reads its rows on demand, up to 128 keys and 1 MiB for each request. Beyond that it still deletes, and leaves the entries as a large range does.
- **Cost.** One more read, which takes a round trip if the coordinator is no replica. It starts once the rolling upgrade is complete.
- **Test.** `IndexPropertyTest`, without that exemption, and the comparison with an interpreter.
