# W57: a backup printed a point up to 27 s before transactions that it held

- **Found by** a tester (a model).
- **Symptom.** Two of five nodes were down for the first 15 s of a backup. After its restore, 190 of 260 rows had a timestamp above the printed point.
- **Cause.** The cluster's time was read once, before the retries of the choice of the point. Idle ranges kept that time as their point, busy ones got a later one, and the lowest was printed.
- **Fix.** Each attempt reads the time again. One that takes over 2.5 s and gives different points is repeated.
- **Test.** `BackupTest.pointFollowsAnOutageThatDelayedIt`. The repetition of a slow attempt has none.
- **Cost.** None.
