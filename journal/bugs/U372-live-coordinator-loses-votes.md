# U372: a live coordinator that loses its votes blocks a partition for 6 s

- **Found by** a model that checked the changed tests, in the simulator. It has no test.
- **Symptom.** Only the votes to one coordinator are lost. A read of that token waits 6.0 s, where it waited 0.1 s; behind a transaction of two tokens, 1.5 s against 0.22 s. Ordinary partitions take 60 to 141 ms, as before.
- **Cause.** Replicas now [trust a coordinator that reports progress](../progress-reports.md), and it reports that until its proposal ends.
- **Open.** The report could say which votes are missing, so that a replica that has sent one takes over. That was not tried.
