# U240: a drop fails requests on a larger, busy cluster

**Input.** `bench --workload drop --shape purchase --clients 5000` on twelve separate machines, with round trips of several milliseconds.

**Got.** 1.3% errors alone, and 35% beside the main job at 40% of its peak. Most are `Overloaded`, after a second in the row's queue. No answer was wrong. [The runs](../scaling-of-0.7.0.md#second-run) have the figures.

**Cause, as far as known.** With 5,000 buyers and a limit of 1 s in the queue, any rate below 5,000 a second must refuse some. A batch of purchases spans every replica set, so it waits for the slowest, and
16% of the transactions left the fast path. Why the rate starts at 800 a second and takes 20 s to reach 9,600 is unknown; no profile was taken.

**Tried.** Keeping the coordinator on the row, and overlapping batches, raised the rate beside the main job from 3,100 to 4,700, on other machines. There is no test: a local cluster of three nodes does not show it.
