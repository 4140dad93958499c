# W31: the Python recipe raised a definite error for an applied write

- **Found by** a tester (a model), on release 0.5.0.
- **Symptom.** After a node's restart, 30 calls of `write` with a batch raised `AttributeError`, which means "not applied". 15 had been applied.
- **Cause.** The recipe queried the status only after the driver's documented exceptions. Driver 3.29.3 raises others, here when a hedge gets `UNPREPARED`.
- **Fix.** Any exception of the write leads to a status query, and any exception of that query to `UnknownOutcomeError`.
- **Test.** `test_write_is_reported_as_applied_after_an_internal_error_of_the_driver` in `examples/python/test_rondo_client.py`.
- **Cost.** None.
