# W37: `COPY TO` omitted a new column

- **Found by** a model that tested real clusters.
- **Symptom.** An export through a node that was cut off during `ALTER TABLE ADD` lacked the column, and exited with 0.
- **Cause.** The columns came from that node's `system_schema`.
- **Fix.** They come from the result of a `SELECT *`, which the schema fence covers. The same lag made a `COPY` straight after `CREATE TABLE` fail, so the shell first makes that node fetch the schema.
- **Test.** `ShellPartitionIT`.
- **Cost.** Two more requests for each `COPY`.
