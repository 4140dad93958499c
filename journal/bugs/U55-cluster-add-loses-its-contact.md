# U55: `cluster add` failed although the node joined

- **Found by** a tester (a model).
- **Symptom.** Node 1 was killed while `cluster add` started a node. The command exited with 1, and the join finished.
- **Cause.** It chose its contact before it started the node, and knew no other until that one had answered.
- **Fix.** `add` and `remove` follow the change through any node of the directory.
- **Test.** `ContactFailureIT`.
- **Cost.** None.
