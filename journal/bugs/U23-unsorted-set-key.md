# U23: the client library could not write an unsorted set as a partition key

- **Found by** a tester (a model).
- **Symptom.** With a `HashSet` as the key, 39 of 100 writes were refused for their `request-token`.
- **Cause.** The client hashes the key as the driver serialized it, and the node sorts it first.
- **Fix.** The client sorts the sets and maps of a bound key too. It cannot depend on the node's module, so it has its own order; a node refuses a wrong token.
- **Tried and undone.** The node accepted the driver's token, and stored the outcome there too. A tester (a model) then applied a copy without that token after the status `ABORTED`.
- **Gaps.** A tester (a model) found three differences from the node's order, once `COPY FROM` used the client: unset fields, trailing nulls and a negative NaN. Another found a fourth, for a boolean byte above 1. They are fixed.
- **Test.** `RondoClientIT.writesAPartitionKeyWithUnsortedElements`.
- **Cost.** None.
