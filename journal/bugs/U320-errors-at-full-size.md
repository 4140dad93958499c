# U320: requests fail on 300 nodes without an injected fault

- **Found by** [the run at full size](../time-at-full-size.md), of 0.7.0.
- **Symptom.** 46 of 59 million requests of the main job failed in 30 s, at nine of 100 generators, and 1,251 of 277 million while 30 nodes joined. Over the whole run 7,302 failed with a closed connection, and a power loss explains under 500 of them. One preload ended on such an error.
- **Cause.** Not established. The hosts withheld up to 60% of some machines' time, and nodes began to shed their clients about 15 times in 30 s. A node whose refusals are slow closes its connections, which fails the requests on them. The reports do not give the kinds of error for each phase.
- **Fix.** None yet.
- **Test.** None: it needs separate machines.
