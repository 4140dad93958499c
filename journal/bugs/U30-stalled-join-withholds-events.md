# U30: a stalled join withheld topology events

- **Found by** a model, by reading. It was shown in process, not on real nodes.
- **Cause.** Each event about a new node or address waited for a share of the current join, which might never come.
- **Fix.** An event is also due after two minutes without progress.
- **Test.** `AnnouncementDelayTest`.
- **Cost.** Drivers learn early of a joiner that finishes no move for two minutes.
