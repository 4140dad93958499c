# W24: `now()` followed one wrong zone against two right ones

**Found by** a model that tested real nodes, in two ways: after all clocks had been wrong for 75 s and two were corrected, and after a node restarted with a wrong
clock while cluster time lagged.

**Cause.** A zone counted as right only if it was within 50 ms of cluster time, which a slew or a lag rules out. The estimate so far then won, even if it was
a starting node's choice between its own clock and the first answer.

**Fix.** A node remembers each calendar time from which all zones have jumped away, and follows a majority that returns to one, or to within 86 s of a distant cluster time.
A starting node's choice has no weight until a second zone or cluster time agrees with it. Pongs carry the sender's calendar time, which a starting node prefers, so
a restart is also right with one zone down or two wrong.

A second tester (a model) showed that two zones which were corrected with a restart each kept the wrong time, because the former times were only in memory.
They are now stored, as offsets from the calendar time that followed them. A node that has missed the jump follows a majority of zones once a peer does.

**What cannot be decided.** If a cluster has only ever seen wrong clocks, two corrected zones look like two that have jumped. It follows once the third is corrected.

**Test.** `CalendarTimeTest`. **Cost.** Two more bytes in a pong, and the file `membership/calendar` after all zones have jumped.
