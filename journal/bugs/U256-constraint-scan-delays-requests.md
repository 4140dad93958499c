# U256: the scan of a constraint delayed large requests of other tables

- **Found by** a tester (a model).
- **Symptom.** While two tables with a text of 3 MB got a long pattern, large reads and writes of a third waited for up to 41 s.
- **Cause.** Background scans ran on the threads of expensive requests, and a match cannot give up its thread.
- **Fix.** They have threads of their own, and a match pauses under the same CPU throttle as other expensive work.
- **Test.** `BackgroundScanTest`.
