# Connections to nodes that share no range

**Problem.** A transaction over several partitions can involve any node, so every event loop connected to every peer: 79 sockets on each of 24 nodes with two loops, and a computed 4,800 with 16 loops on 300.

| Option | Result |
|---|---|
| One connection to each node that shares no range | Not built. Six nodes have only one or two such peers, so one loop would encode and decode a large part of all messages. |
| Close idle connections sooner | Not built. With trades, none is idle. |
| 16 × loops ÷ nodes connections to each, at least one (chosen) | Nothing changes up to 16 nodes. With 16 loops, 75 nodes have three to each such peer, and 300 nodes one. |

`ConnectionPlan` selects the carrying loops from both node IDs, so both ends select the same ones, and the peers spread over the loops. A message of another loop has two more bytes.
All messages of one engine to one peer take the same path, so a ping still travels behind the requests that it acknowledges. The rule waits for the feature level of 0.7.0.

With 16 loops on 300 nodes, of which 20 share a range with this one, that gives 600 sockets (computed). Eighteen real nodes with two loops served trades without an error, and had 61 or 62 peer sockets each, control connections included.

**Cost.** Such a message crosses one more thread at its sender, and a stalled loop delays the messages that it carries for others. Neither was measured.

**Test.** `TransportTest.loopsShareOneConnectionToANodeWithoutACommonRange`. The simulator has no connections, and the clusters of `verify` are too small for the rule.
