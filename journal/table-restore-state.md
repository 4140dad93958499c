# The state of a table restore

## Problem

Release 0.7.0 marked the target of a table restore with its comment. Clients could use the table, and could change the mark (W256). The mark was removed
before the indexes were built (W250), and it lacked what a second run needs (U259).

## Decision

`Schema.restoresByTableId` has a `TableRestore` from the creation of the table until its last index is ready. The planner and the schema editor refuse everything but `DROP` meanwhile.

| Step | Change | After a kill |
|---|---|---|
| `create-table` | Adds the table and the state, with the source, the point and the selection | The second run takes its point from the schema. |
| `job` | Commits rows, if the state allows it | The record of finished ranges says what remains. |
| `fence-table` | Sets `hasAllRows`, starts the builds, raises the fence | No job runs again. The nodes continue the builds. |
| `drain` | Reads each range, which waits for late writes | Repeated. |
| `finish-table` | Removes the state, if all indexes are ready | The table is complete, and the command says that it exists. |

| Rejected | Why |
|---|---|
| A field of `Table`, like `migration` | Its bytes would be in the middle of the schema, where they stop every consumer of the feed that still runs 0.7.0. Those ignore the end. |
| Restoring under a hidden name, and renaming | Grants, request IDs and the feed know tables by name, and nothing else renames one. |
| Converting the comments of 0.7.0 | A user can write the same comment, and the rows of such a table may already have been overwritten. It must be dropped and restored again. |
