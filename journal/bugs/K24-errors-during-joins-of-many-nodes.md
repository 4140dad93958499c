# K24: requests fail while nodes join a large local cluster

- **Found by** the developers (models). On 0.4.0, a join of 30 nodes to 300 local ones failed 416 requests.
- **A smaller run.** Three nodes joined 30, all on three CPUs with the generator, at 200 requests a second. Of about 14,000 requests, two exceeded the driver's 2 s, and the p99 was 1.3 s.
  No request was refused, no node shed its clients, and no answer was wrong. It ran once, without a control.
- **300 nodes.** At `d417e64f`, 30 nodes joined 300 on 26 saturated CPUs, with one clock 300 ms fast. The generator had two CPUs of its own, and sent 2,000 requests a second.
  In the intervals that were read, that rate held and the p99 was 0.3 to 0.85 s, but at least three requests failed. So the nodes stall, not the generator. The run's totals were lost.
- **Cause.** Not established. Starting processes probably take the CPU time of the serving ones, which alone used 2.1 of the three CPUs. [U34](U34-stale-verdict-of-a-slow-disk.md) is one cause of refusals at that scale.
- **Open.** No fix was tried, and no test shows it.
