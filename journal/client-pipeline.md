# The client pipeline

## Problem

A node has to take 130,000 prepared executions a second, at 30 µs of CPU each for all replicas together. That leaves about
2 µs to decode a request and encode its response.

## Options for the codec

1. **The `native-protocol` library throughout.** Its rows result wants a `ByteBuffer` for each value and a list for each row,
   and it walks the message twice, once for the size.
2. **The library for decoding and for metadata; rows written straight from arrays, and the length patched in afterwards.**
3. **A hand-written decoder for EXECUTE.** Not built: the library's takes 0.1 to 0.2 µs, so there is little to win.

Thread CPU time in a single-threaded loop, median (and range) of five runs, on a shared 32-core machine at load average 79.
Rows have five columns and about 200 bytes. "Whole request" is decoding, execution against an in-memory map, and encoding.

| Request | Decode | Encode, option 1 | Encode, option 2 | Whole request |
|---|---|---|---|---|
| Point read | 223 ns (106–348) | 226 ns (222–503), 424 B allocated | 62 ns (59–63), 0 B | 1.0 µs (1.0–2.5) |
| 20-row slice | 79 ns (78–80) | 2,775 ns (2,713–3,016), 7,040 B | 509 ns (507–734), 0 B | 6.6 µs (5.7–13.2) |
| CAS | 139 ns (107–150) | 264 ns (250–347), 416 B | 112 ns (105–113), 104 B | 2.1 µs (2.0–2.1) |

Option 1 breaks the budget on slices alone, so option 2 is in. All responses of one loop iteration share a buffer and a write.

## Unprepared statements

Parsing with ANTLR takes 6.9 µs for a point SELECT and 9.4 µs for a conditional UPDATE; the whole request takes 7.8 and
15.6 µs. That is cheap enough to run on the event loop with no cache of texts. Text above 8,192 characters moves to a pool.

Only brackets recurse in the grammar, and a pass over the tokens limits their depth before the parser starts. Operator
chains are loops in the grammar but left-deep trees afterwards, so the tree builder counts each operator as a level.

## Skipping result metadata

In v4 a server cannot tell a client that the columns of `SELECT *` have changed, and a client that asked to skip metadata
would decode rows with the old ones. Invalidating the statement does not help: only the first client to notice is told.
Always sending metadata is right, but every response pays. The schema therefore keeps a Bloom filter of the table names
whose columns ever changed, and only those tables pay.

## A wrong guess: refreshing the Java driver's token map

A ring change here alters the tokens of existing nodes, and the Java driver ignores MOVED_NODE. The first idea was to
close its control connection, so that it reloads all nodes. A test showed the map still stale after 30 s: the driver
(4.19.4, `FullNodeListRefresh`) copies the new tokens but rebuilds the map only if the set of nodes differs, and NEW_NODE had already
told it of the new node. The node now withholds NEW_NODE, REMOVED_NODE and the new node's UP from that driver, and closes
the connection when the ring is stable. Until then its routing is only slower.
