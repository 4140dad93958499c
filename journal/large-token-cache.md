# Caching large tokens

## Problem

The brief implies 500 KB for a player, and the benchmark had 4 KB. The row cache kept one block of at most 28 KiB for a token, and dropped all of it when it overflowed. A real player therefore
missed on most operations, even if all rows fitted in memory.

## Options

| Option | Verdict |
|---|---|
| Larger blocks | Not built. A change copies its block, and one cold row would keep or evict megabytes. |
| A hash table of single rows beside the blocks | Not built. Slices are a tenth of the operations, and need order and gaps. |
| A cache of the files' blocks | Not built. A slice of a busy player needs a block of each recent file, and each compaction empties it. |
| **A token that overflows becomes a B-tree of blocks** | Chosen. A small token keeps its single block. |

Any block can be evicted at any time, so the tree has no repair: a missing child is a leaf that knows nothing, and IDs are not reused. Leaves never merge. A queue would leave a growing run of empty ones, so a
read gives up after 32, and its result then replaces the whole token.

A token that missed 32 times used to go to the reader threads, for the page cache. That rule is gone.

## Results

One node with one loop and 256 MiB of storage memory, on shared and overloaded CPUs, one run each:

```sh
bin/rondo bench --players 1000 --mean-items 2500 --distribution fleet --request-ids --concurrency 256 --direct
```

| Time since a restart | File reads for an operation, before | After | CPU time (µs), before | After |
|---|---|---|---|---|
| 10 to 20 s | 0.81 | 0.11 | 44 | 49 |
| About 40 to 55 s | 0.85 | 0.027 | 43 | 30 |

"Before" is an earlier commit that also lacks other changes, so only the reads are this change's gain alone. A miss loads only its own rows, so a rare row still costs one read when it is first used.
Real-sized players beyond the cache were not measured.
