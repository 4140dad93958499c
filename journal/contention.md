# Admission of conflicting transactions

## Problem

After a fault, `verify` scenarios with trades on about 30 hot tokens kept timing out for 5 to 20 s although a majority was
back. Transactions over several tokens execute one after another, a round trip or more each. Once a chain is longer than the
deadline, every new transaction joins its tail and times out, and the waiters' fetches use up the processor.

A simulated case shows it: 6 nodes, 333 writes a second on 3 of 30 tokens each, a burst of 400 at the start, and a fixed CPU
cost per message. The table counts the last 2,000 writes.

| Change | 200 µs per message: ok / timeout | 500 µs: ok / timeout |
|---|---|---|
| None | 572 / 1,029 | 0 / 235 |
| Replicas refuse to vote on a token with 16 old pending transactions (not kept; its own baseline was 774 / 982) | 850 / 255 | 0 ok |
| A transaction still counts as in flight after its clients time out | 655 / 941 | 0 / 487 |
| That, and a command waits while it shares a token with another queue's transaction in flight | 2,000 / 0 | 1,185 / 0 |
| That, but any command that has waited 500 ms goes anyway | 2,000 / 0 | 359 / 331 |
| That, but only one such command at a time (chosen) | not run | 1,246 / 0 |

The rest were refused as overloaded, which is definite. Messages fell from 559,000 to 213,000.

## Why

The limit of two transactions per token applied only to each command's first token. With 30 tokens and 6 coordinators that
allowed 360 mutually conflicting transactions. Waiting at the coordinator costs nothing and makes batches larger; waiting
inside the protocol costs messages. The exemption after 500 ms keeps two tokens that are always busy from starving a
command on both.

## Timeouts that stayed high

Peers were pinged every two timeouts, and the timeout moved an eighth of the way per answer. After a fault had raised it to
its limit of 500 ms, it needed tens of seconds to return, and every retry and recovery was that much slower. A peer that
answers is now pinged every 20 ms while it is in use. With this and the longer count in flight, before the admission rule,
the five failing `verify` seeds passed.

## Commands that starve in different queues

`verify --scenario trade --seed 2 --rate 1500` failed `AVAILABILITY` on a loaded machine and passed on an idle one. In a failing run, 123 of
7,590 requests got `Overloaded` after waiting 1 s at the coordinator, while no range lacked a majority. Conflicting commands
with different first tokens never shared a batch, so a coordinator served one queue per transaction. Once slow replicas made a
transaction take about 100 ms, that was less than the offered load. The exemption added only one command.

It is replaced by an overflow queue. A command that conflicts have held for 150 ms moves there, and all such commands form one
transaction at a time. That adds as few links to the chain as the exemption did. In the simulated case above, of the last 2,000 writes:

| | 500 µs per message: ok, messages of the run | 50 ms per sync: ok, messages of the run |
|---|---|---|
| One exempt command | 1,400; 194,656 | 1,863; 206,326 |
| Overflow queue (chosen) | 2,000; 171,550 | 2,000; 108,966 |

## Queues that converge

Six cold nodes on 8 CPUs, with 40 accounts and 2,000 requests a second, still timed out a third of all requests. A trace of each
proposal showed why. About 170 multi-token transactions were in flight, nearly all with one or two commands, and each took 2.5 s. Within
one event loop they rarely shared a token, so the rule above seldom applied; across twelve loops they formed one chain. And a batch timed out
with its oldest request, which under load had already waited 1 s.

| Version | Timeouts in a run of 17 s |
|---|---|
| Overflow queue | 21,100; 22,000; 21,800; 3,800; 21,300; 21,100 |
| A command moves to the oldest queue that has one of its tokens in flight; each request has its own deadline | 16,300 |
| And tokens stay claimed for 1.5 s after a long wait (chosen) | 113; 13,700; 10,400; 4,000 |
| And the changes in [flow control](overload.md#repetitions-and-futile-attempts) | 5,900; 12,500, alternating with 20,700; 20,500 |
| And the JVM's [ahead-of-time cache](warm-up.md) and smaller inlining | 495; 588 |

Other work shared the machine, hence the spread. The rest is a shortage of CPU: JIT compiler threads took 58% of it, and a single
commit 300 to 900 ms.

One queue for all contended commands of a loop would converge sooner. It was not built, because it would put a drop and an unrelated, stuck
trade into one transaction. A second transaction for commands that do not conflict, once the first was 150 ms old, kept the queues from
converging. It now starts after 500 ms, since without it a stuck transaction refused commands on healthy tokens that shared its queue.

Moving a command at its first conflict cost a third of the throughput with 200 traders on warm nodes (6,700 and 7,300 trades a second against
10,300 and 10,900), because larger batches conflict more between coordinators. A command now waits for up to 50 ms first, which gave 10,600.

## A replica that is catching up

Four of 141 `verify` runs with ring changes still missed the 1% limit, on saturated CPUs. In one, two replicas had just restarted. A replica
that is catching up did not answer a request for rows, and under contention the coordinator asks exactly the replicas that it did not ask during the vote. Many
links of a chain therefore waited a whole timeout. Such a replica now refuses, and the next is asked at once. In another run a node lost 29% of its messages, and a lost
ping delayed each repetition by two inflated timeouts; pings are now repeated after 20 ms while a repetition waits for one.

## One transaction for each node

[Traces of `verify`](history-checking.md#unserved-requests-after-restarts-and-joins) showed chains with a transaction from each event loop, which one slow node delayed for all.
A temporary simulation had that load: 280 requests a second on six groups of three or four tokens, two loops a node, production timeouts, and no processor cost.
The table gives the failed share of requests, over six seeds. In the last column it leaves out the slow node's own clients.

| Nodes, one-way delay | 7, 50 ms | 4, 80 ms | 4, 30 ms, and 250 ms for one |
|---|---|---|---|
| Before | 18.9% | 21.5% | 6.6% |
| After a conflict, read from the nearest replica, which was skipped as "probably catching up" (chosen) | 17.1% | 9.4% | 5.3% |
| That, but prefer the replica that coordinates the predecessor | 16.3% | 8.6% | 6.1% |
| Both, and pause for half of the last wait | 8.3% | 6.3% | 5.9% |
| Only: one loop of each node coordinates a group (chosen) | 0.2% | 0.8% | 1.0% |

The simulation knew the groups. `ContentionGroups` learns them, and only from transactions that have waited 50 ms for their dependencies.

We feared that one loop would become the bottleneck of a large group. On three nodes of 4 cores, with Zipf trades among 20,000 players from 4,000 clients, three alternated runs gave
5,000 to 6,200 trades a second with thousands of errors before this section's changes, and 11,300 to 11,700 without errors after. With 2,000 clients, a single run gave 12,900, between runs of
0.3.0 with 25,800 and 11,700 on a host whose speed halved. We mistook the first pair for a regression, and limited grouping to 1,000 commands a second in `88649ae`. With that limit, the
rate equalled that of 0.3.0 (15,700 to 16,900 against 14,400 to 18,100). It is reverted.

Replicas now also execute at once for a coordinator that lags, as they do for an unreachable one. With seven nodes at 20 ms and one of them at 500 ms, failures fell from 9.6% to 0 for the others'
clients, and from 46% to 31% for its own. At 35 and 250 ms they fell from 2.6% to 0.2% for the others, but rose from 4.4% to 10% for its own.

| Not kept | Result |
|---|---|
| Every replica executes every transaction | Up to half the latency, for 2 to 3 times the messages |
| Ask all replicas for rows | Up to 20% less latency, for 15 to 20% more messages |
| Single-token commands join the contended queue | 7 to 20% fewer messages, but more failures with seven nodes |
| No second transaction once the first is 50 ms old; `Accept` without waiting for the last vote | Little change |

## A window of conflicts

Trades among 1,000 to 20,000 players collapsed under thousands of clients. Nothing bounded the transactions in flight, so every wait exceeded 50 ms, and commands merged into
hundreds of medium batches. Conflicts grow with the square of a batch's tokens, so those formed one chain that outlasted the request timeout. That explanation comes from the code; no trace was taken.

`ConflictWindow` admits multi-token commands only while fewer than eight queues have a conflict. In its first version a conflicting command joined the other queue at once: polling commands would fill the window, and a hot
token would never get a large batch. A fixed limit on transactions was not built, because it would also cap uncontended trades on slow links.

In `allWritesSucceedAfterALargeBurst` with 1,000 tokens, successes rose from 523 to all 6,000, and in that version messages fell from 293,000 to 154,000. The table has trades a second from
[`trade-contention`](scripts/trade-contention), with errors in brackets. Three nodes of two loops and the generator shared 8 cores, 1 ms apart. Each figure is one run of 4 s, and the host's speed varied by a quarter.

| Uniform players, clients | Before | Window | And one transaction in flight on a busy chain |
|---|---|---|---|
| 20, 300 | 5,600 | 10,200 | 12,300 |
| 20, 10,000 | 22,900 | 23,700 | 22,200 |
| 100, 300 | 9,900 | 8,200 | 9,000 |
| 100, 3,000 | 20,000 | 20,900 | 15,300 |
| 100, 10,000 | 15,600 | 19,000 | 14,700 |
| 300, 300 | 14,900 | 7,700 | 13,100 |
| 300, 10,000 | 15,700 | 9,000 (16,568) | 12,000 (1,248) |
| 1,000, 300 | 22,600 | 17,200 | 18,800 |
| 1,000, 10,000 | 9 (28,416) | 14,200 (1,225) | 15,700 |
| 3,000, 10,000 | 3,500 (22,316) | 17,400 | 17,900 |

The last column ([patch](patches/one-transaction-on-a-busy-chain.patch)) was not kept: in a second pair of runs it lost two of three cases. Joining at once had halved the rate with 300 players and clients, as
[before](#queues-that-converge). In the chosen version, commands wait for 50 ms again unless the window has a backlog of 64. Its run was on a slower host, where a control load reached 11,000 instead of 15,000 to 18,800. It gave
5,500 (20 players, 300 clients), 6,300 (100, 300), 17,100 (100, 3,000), 10,500 (300, 300), 10,000 with 2,120 errors (300, 10,000), 13,200 (1,000, 300) and 17,300 (1,000, 10,000).

Further runs of the first version, against a slightly older engine:

| | Before | Window |
|---|---|---|
| 20,000 Zipf players, 10,000 clients | 2,800 (20,185) | 16,800 |
| 100,000 uniform players, 10,000 clients | 21,200 | 22,700 |
| Six nodes of one core, 1,000 players, 4,500 a second: recovery from a burst of 5,900 | 5 s (6,795) | 1 s |
| Purchases of one drop, 5,000 clients | 19,400 | 20,000 |

| Not kept | Result |
|---|---|
| A window of three queues | 7,000 with 100 players and 3,000 clients |
| Batches of a third of the last wait, not a 25th | 26,900 there, but other tokens of the loop would wait eight times as long |
| Always one multi-token transaction in flight | 14,600 with 20 players and 300 clients, 14,400 with 300 and 10,000; but no commit overlaps another, even on an idle chain |

Wrong guess: exactly 9,216 trades a second with 10,000 clients looked like a limit of the server. Three driver sessions have that many stream IDs.

## Large snapshots

A snapshot was a transaction, so snapshots formed a chain, and every replica journaled their results. Large ones now read twice and compare frontiers. Comparing rows instead would miss
an item that arrives and leaves between the reads. Small ones stay transactions, which need one round trip instead of two. One run each of [`LargeSnapshots`](scripts/LargeSnapshots.java), on the same cluster:

| In 10 s: successes (errors) | Snapshots of 2 MB | Transfers on the same rows | Other writes |
|---|---|---|---|
| Transactions | 553 (103) | 6 (6) | 2,662 |
| Two rounds of reads | 5,529, none torn | 251 | 3,152 |
