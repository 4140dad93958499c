# U23: the client library could not write an unsorted set as a partition key

- **Found by** a tester (a model).
- **Symptom.** With a `HashSet` as the key, 39 of 100 writes were refused for their `request-token`.
- **Cause.** The client hashes the key as the driver serialized it, and the node sorts it first.
- **Fix.** If the named token is that of such a serialization, the request also stores its outcome there. Sorting in the client would have needed a second copy of every type's order.
- **Test.** `FirstAnswerTest.writeWithAnUnsortedSetAsItsKeyHasItsStatusAtTheTokenOfTheDriver`.
- **Cost.** Such a write is a transaction on one more token.
