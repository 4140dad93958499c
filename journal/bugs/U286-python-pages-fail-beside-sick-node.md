# U286: Python's paged reads failed beside a node that sheds its clients

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** With one node cut off from its peers, every scan of seven pages got `Unavailable`.
- **Cause.** The driver retries `Unavailable` only if the request has had no retry, and counts those of all pages together.
- **Fix.** A node that sheds its clients or closes a connection refuses that driver's later pages with `IsBootstrapping`, which it always retries. A first page still gets `Unavailable`, so that an application sees that error when no node serves.
- **Cost.** If every node refuses a later page, the application gets `NoHostAvailable`.
- **Test.** `LaterPageTest.sheddingNodeRefusesALaterPageWithAnErrorThatPythonAlwaysRetries`.
