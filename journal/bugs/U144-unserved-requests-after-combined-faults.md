# U144: requests fail just after overlapping faults on saturated CPUs

- **Found by** `verify --scenario archive-mixed --seconds 25`, with four nodes and the load on three CPUs of a busy machine.
- **Symptom.** Seeds 2 and 3 of 1 to 4 failed the availability check, with 147 of 8,878 and 878 of 7,071 requests unserved. In the sampled requests, a node had just restarted while another was wiped or cut off, and the errors were timeouts, `contention` and `replicas_busy`. All other checks passed, those of the feed and the restores included.
- **Not specific to the archive.** Without one, seed 3 failed too (507 of 5,316), and seed 2 passed.
- **Open.** The cause is not known. It resembles K16 and K22. It was not run on idle CPUs.
