# X215: one unreadable segment disabled the status, the feed and every restore

- **Found by** a tester (a model), on unchanged nodes of release 0.7.0.
- **Symptom.** A mock of S3 answered `InvalidObjectState` for one old segment, as S3 does after a move to Glacier.
- **Cause.** Only a missing, truncated or altered object was left out of a listing. Any other error ended it.
- **Fix.** Such an object is now left out and named too. **Open:** an object that always gets another error, such as 500, still ends every listing until it is deleted. That error cannot be told from an overloaded store, where leaving the object out would report a false gap, advise consumers to skip it, and start new base copies.
- **Cost.** None.
- **Test.** `S3FaultTest.objectThatTheStoreCannotReadIsLeftOut`, whose second part is expected to fail.
