# Adding machines to 0.7.0

## Question

Do the throughput of each core and the CAS p99 at the target's 4,200 operations a second for each core hold when three machines become twelve or more, with
trades in the mix? And what happens to the p99 in a drop, a power loss, a pause, the loss of a zone, a fast clock and a join?

One machine cannot answer that. It fits three nodes of 4 cores with their generator, and they share a clock, a disk and a page cache. Credits,
preferred coordinators and shared connections are new, and only matter when most nodes are not replicas of a request.

The smallest clusters that answer it have 3 nodes of 4 cores as the baseline, and 12, in which a node holds a quarter of the ranges. A larger one follows only if
those two leave the trend open. [`machine-role`](scripts/machine-role) runs each machine's part.
