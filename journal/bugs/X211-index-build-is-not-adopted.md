# X211: no node resumes an index build after the others restart

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** All nodes were killed during the build of an index, and all but the builder restarted. The index stayed incomplete.
- **Cause.** `BackgroundScans` takes a peer for live until it hears that the peer went down. A node that starts later never gets that event, so it leaves the build to the dead node.
- **Fix:** none yet.
- **Test.** `BackgroundScansTest.scanOfANodeThatWasDownAtTheStartIsAdopted` expects the failure, with a fake of the cluster view.
