# Address changes without a majority

## Problem

A node registered a new address by a compare-and-set of the directory. That needs a majority of the metadata replicas, who find each other through the directory. After a full stop with new or shuffled
addresses the cluster stayed unavailable. Two nodes also could not swap addresses, drivers were never told of a change, and an empty node replaced whichever node had its address, even one of another zone.

## Choices

The alternatives were rejected by reasoning.

| Choice | Instead of | Why |
|---|---|---|
| The new address is part of the node's gossiped status | taking it from each message's sender | Statuses are ordered by incarnation, and reach nodes that are no neighbours. |
| Only a node that has moved includes it | every status | A repair sends the whole table. |
| The previous owner of an address gets port 0 in the directory | committing a whole cycle of swaps at once | A cycle that includes a dead node never completes, and then blocks that node's replacement. |
| A replacement must be in the same zone | a warning | The eviction cannot be undone. |

## A wrong guess

Announcing the old address as removed and the new one as added seemed enough for drivers. `AddressChangeIT` also compares `system.local` with the node that the driver meant, and found them different
for as long as it waited, 2 minutes. After a shuffle, the Java driver's pool reconnects to the old address before its control connection learns the new one, and keeps that connection. Answers
were right, but went through the wrong coordinator. A node that has taken another's address now closes its client connections twice, at random times after its start.

## Releases in the directory

New commands must wait until no member runs 0.4.0. Each node registers its release like an address, so the test is atomic with joins. Release 0.4.0 drops the field when it writes a state, so nodes check
their entry every 5 s.

## Evidence

`bin/rondo verify --scenario address` passed with the seeds 1 and 2, with 106 of 93,041 and 0 of 57,323 requests unserved. With seed 1 it failed when nodes did not gossip their addresses, and when a
replacement could be in any zone. Only the Java driver was tested.
