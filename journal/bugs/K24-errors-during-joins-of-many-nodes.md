# K24: requests fail while nodes join a large local cluster

- **Found by** the developers (models). On 0.4.0, a join of 30 nodes to 300 local ones failed 416 requests.
- **A smaller run.** Three nodes joined 30, all on three CPUs with the generator, at 200 requests a second. Of about 14,000 requests, two exceeded the driver's 2 s, and the p99 was 1.3 s.
  No request was refused, no node shed its clients, and no answer was wrong. It ran once, without a control.
- **Cause.** Not established. Starting processes probably take the CPU time of the serving ones, which alone used 2.1 of the three CPUs. [U34](U34-stale-verdict-of-a-slow-disk.md) is one cause of refusals at that scale.
- **Open.** No fix was tried, and no test shows it.
