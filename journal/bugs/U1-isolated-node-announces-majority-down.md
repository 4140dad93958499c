# U1: an isolated node told drivers that the majority was down

- **Found by** a tester (a model), on real nodes.
- **Symptom.** When the node with gocql's control connection was cut off from its peers, every request failed for 55 s.
- **Cause.** The node passed its own view on as `DOWN` events, and gocql closed its connections to the nodes that served.
- **Fix.** A node announces a peer as down only while it serves clients and sees a majority of every range.
- **Test.** `DriverEventIT`.
- **Cost.** While a range has no majority, drivers must find further dead nodes through their own connections.
