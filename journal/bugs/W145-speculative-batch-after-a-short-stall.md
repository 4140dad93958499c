# W145: a speculative batch of gocql undid later writes after a short stall

- **Found by** the resend scenario "rotating stalls", in which connections stall for 50 ms in turn.
- **Symptom.** 1 to 9% of the reads returned an overwritten value. With two alternating values and one client address, 0.6.0 had none.
- **Cause.** gocql retries an abandoned batch like a live one, so a batch was never challenged, and was refused only if it was 250 ms late.
- **Fix.** A repeated batch is *superseded* if its clock has since stamped a write to its rows, or if it is delayed and both an equal write and a change of its rows followed its sending. It is submitted again up to
  eight times, and runs as soon as it changes nothing. Otherwise it gets `WriteTimeout` if its connection was silent for 10 ms after it was sent. Applications that send equal batches concurrently are exempt.
- **Result.** One wrong read in 10,888, over two runs of that scenario's four variants. It was with several client addresses and rising values. With the first half of the definition alone, and with stalled copies counting as concurrency, there were 128 in 5,275.
- **Cost.** A batch without speculation can get that error, if a stall lets a later write and an equal one overtake it.
- **Test.** `ResentWriteTest.abandonedBatchOfGocqlUndoesNothingAfterAShortStall`.

## Rejected

Acknowledging a superseded batch without running it is right only if its timestamp comes from a clock. A challenge would show that, but its retry cannot be told from the application's next equal batch,
which would then be dropped. That is a wrong answer for clients that do not speculate.

## What remains

A copy that is under 10 ms late, a conditional batch, and a copy that waited for its preparation.
