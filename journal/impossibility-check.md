# Which wrong answers have no fix

Each open way to lose data or get a wrong answer should have an argument that no fix exists. A model that wrote none of those arguments checked them against the code.
An argument *holds* if two executions give a node the same inputs and need different responses.

| Bug | Verdict |
|---|---|
| W13: gocql's retry policies | Holds. gocql acknowledges no response and stamps each retry anew, so a retry equals a new write. |
| W2, W76, W221: speculative copies and their retries | Holds for the listed cases: a response that was sent but not yet handled looks like one that was handled. The limits of 10 and 250 ms, and of four retries, are choices between these wrong answers and errors for valid writes. |
| The claim that the list was complete | **Failed.** Longer [campaigns](long-campaigns.md) found five more cases that a node can tell apart: W205, W207, W208, W209 and W211. They are fixed, except for parts of W207 and W209. After that, 15,000 seeds found no further wrong answer, but a run on real nodes found [W223](bugs/W223-retry-waits-in-the-node.md), which is fixed too. The rules are heuristics, so others may exist. |
| [W92](bugs/W92-speculative-append-applies-twice.md) | Had no argument. It now has one, by the checking model, which nobody else has read. |
| W54, W84: speculative `TRUNCATE` and schema changes | Holds for a node, which gets no sign that the driver has finished. **Failed** for clients: a plug-in can keep the driver from sending copies. Those of Java and Go now do. Python and Node.js keep a copy's timestamp, so a node recognizes it. |
| [U69](bugs/U69-speculative-truncate-fails.md) | Had no diagnosis. Its usual cause is fixed, and the rest is a safe refusal. |
| W18: `Invalid` for a resend that cannot be prepared | Holds for a node: a `PREPARE` has no request ID. |
| W18: gocql keeps old types | A choice, as its first review said. Refusing that `PREPARE` would move those resends to the row above. |
| [K14](bugs/K14-abort-by-another-role.md#second-check) | Holds only for today's form of the transaction ID, and only while an unrelated role must not abort a request. An ID that names a table would fix it for new clients. Not built. |
| K2: two replicas return to copies; a marker as old as its disk | Holds. |
| [K2](bugs/K2-undetected-rollback.md#second-check-a-round-that-spans-the-reboot): a round that spans the reboot | **Fails.** The other replicas know of the reboot, and [crash vectors](crash-vectors.md) fix it in 0.8.0. |
