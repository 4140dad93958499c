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
