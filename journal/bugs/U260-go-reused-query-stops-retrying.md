# U260: a reused `Query` stopped retrying refusals

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** Beside a sick node, a third of the writes of one reused `Query` failed with `Unavailable`.
- **Cause.** `RefusalRetryPolicy` compared its limit with `Attempts()`, which counts all executions of a query or batch.
- **Fix.** The plug-in's session puts a counter into the context of each execution, for reads too. It restarts with each page.
- **Cost.** Two allocations for each request.
- **Test.** "first node refuses execution …" in `driver-tests/resends/outcomes.py`.
