# U30: a stalled join withheld topology events

- **Found by** a model, by reading.
- **Cause.** Each event about a new node or address waited for a share of the current join, which might never come.
- **Fix.** An event is also due after two minutes without progress.
- **Real nodes.** With the joiner paused after 23 of 32 moves, 6 of 20 connections to 0.5.0 got no event in 140 s. With the fix and a pause before the first move ended, all 20 got it after 120 s.
- **Test.** `AnnouncementDelayTest`.
- **Cost.** Drivers learn early of a joiner that finishes no move for two minutes.
