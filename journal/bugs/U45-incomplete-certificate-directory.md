# U45: `admin certificates` accepted the directory of an interrupted run

- **Found by** a tester (a model), who read the code.
- **Cause.** It skipped every directory that existed, and exited with 0.
- **Fix.** It reports a directory without the file that is written last. It still overwrites nothing.
- **Test.** `CertificateAuthorityTest.directoryOfAnInterruptedRunIsReported`.
- **Cost.** None.
