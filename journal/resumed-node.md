# A node that resumes after a pause

## Problem

With one of three nodes paused for 5 s at 84,000 ops/s, the slowest request of the other nodes' clients took 543 ms, just
after the resume. Through `rondo-client` one took 5.6 s. The limit is 100 ms.

## Causes and changes

1. **Timeouts.** Every retry, hedge and recovery used the highest timeout of a range's unsuspected voters. A resumed node
   is unsuspected at its first reply, and its late pongs raise its timeout to the cap of 500 ms. A voter with twice the
   timeout of a majority now counts only with its base round trip. Ignoring it altogether was rejected on paper: a distant
   coordinator would be preempted before its first round trip ends.
2. **Recovery.** The resumed node proposes the requests in its sockets, but their votes queue behind its backlog. These
   transactions blocked their tokens on healthy nodes for six timeouts. Traces showed that most were already 300 to 1,000 ms
   old when a wait for them passed 70 ms, so a lagging coordinator now has two timeouts from the transaction's timestamp.
3. **The client.** Any answer cleared a suspicion, so the resumed node got a third of the traffic at once, and hedges away
   from it were limited to 50 a second because it was answering. Now only a prompt answer clears a suspicion, a very late
   one starts a quarantine of up to 2 s, and every 10 answers earn a hedge. A hedge goes to any candidate that is
   answering, not only to the next one.

## A guess that was not confirmed

The 5.6 s was attributed to the hedge limit. But a denied hedge was already reconsidered after each hedge delay, and the
driver ends an attempt after 2 s. It did not recur in any pause below. The only similar figure, 6.5 s, came from cold JVMs
that fell behind an open loop, with a send lag of the same size.

## Measurements

Three local nodes with three CPUs each, 100,000 players, uniform keys, pauses of about 5 s. The CPUs were shared, at a load
average of 30 to 80 on 32 vCPUs, so the rows are not strictly comparable. No run had an error or a wrong answer.

| Version | Clients | Ops/s | Slowest request after each resume, ms |
|---|---|---|---|
| Before | `rondo-client` | 31,000 | 537 |
| Change 1, and 3 without the quarantine | of the other nodes | 25,000 | 28 |
| | `rondo-client` | 25,000 | 167 |
| | `rondo-client` | 60,000 | 392 |
| Quarantine, and two timeouts from the start of the wait | `rondo-client` | 25,000 | 43 |
| | `rondo-client` | 40,000 | 74 |
| | `rondo-client` | 45,000 | 346, 39, 42, 56 |
| | `rondo-client`, new JVMs, with tracing | 45,000 | 540, 196, 459 |
| | `rondo-client`, new JVMs near their peak | 60,000 | 1,241 |
| Two timeouts from the timestamp | `rondo-client`, new JVMs | 35,000 | 332, 59, 54 |

In the last run, the first pause also had a request of 113 ms when it began. The last change has no measured benefit yet.

The first resume of a run is usually the worst, which suggests deoptimization of code that has not run before. That was
not tested. In the traced run the timeouts between the healthy nodes were 40 to 130 ms, so even two of them exceed the limit.

## Holding the proposals instead

Change 2 shortens the time for which a resumed node's transactions block their tokens. `ResumeGuard` avoids creating them. An engine
whose poll is 250 ms late proposes nothing on a range until a majority has answered a ping sent after the pause. That pong arrives behind
the backlog, so the votes that follow are prompt. The hold lasts at most 500 ms, and starts at most every 1.5 s, because an overloaded
engine is late in every poll. `ResumeScenarioTest` shows the behaviour; its own gain was not measured apart from the other changes.
