# K25: a joiner whose only seed has left never joins

- **Found by** the project's developers (models), as a documented limit.
- **Impossible.** An empty node knows only its seeds, and no member knows its address. If no process runs at any seed, nothing that it can send reaches the cluster, and
  its run equals one in which no cluster exists. Searching the network could join another cluster. It logs its seeds every 10 s.
- **Test.** `SeedTest` is expected to fail.
