# X31: a copy did not finish while writes exceeded one chunk for each round trip

- **Found by** a model that read the code. A developer (a model) showed it on real nodes, with 4 MB/s on one partition and a round trip of 150 ms.
- **Symptom.** A replica that had fallen behind stayed behind for as long as the load on its range lasted.
- **Cause.** A copy ends with the chunk that takes all unsent outcomes, and a chunk took at most 256 KiB or 4,096 of them.
- **Fix.** Those limits double, up to 16 times their value, while the backlog hardly shrinks and chunks arrive promptly.
- **Test.** `BusyCopyScenarioTest`.
- **Cost.** Such a chunk has up to 4 MiB. A range that takes more than that in each round trip still outruns its copy.
