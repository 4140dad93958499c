# U46: nodes shed their clients although all links are equally slow

- **Found by** a tester (a model), at `2b475d73` and at `2db6b131`.
- **Symptom.** With a round trip of 160 ms on all links and a load of transfers, two of six nodes closed their connections until the delay ended. They logged that they were much slower than the other replicas.
- **Open.** The cause was not traced, no fix was tried, and no test shows it.
