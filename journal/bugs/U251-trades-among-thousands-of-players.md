# U251: thousands of clients that trade among thousands of players fail

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** 3,000 clients traded among 3,000 players on 39 machines. 30% of the trades failed, the rate fell from 6,400 to 2,400 a second in 20 s, and those players' other requests stalled. This is K9 and K10, and 0.6.0 had far fewer errors in a comparison on six nodes.
- **Cause.** Each event loop decides for itself which tokens are contended, for 1.5 s at a time. Batches, single commands and about 1,000 small groups then share tokens, and 75% of the batched commands are invalidated. Local nodes served about 7,000 trades a second with no groups or with one, and 2,000 with the mixture.
- **Fix:** none yet.
- **Test.** Only a script on real nodes shows it.
