# X30: parked messages had no bound on their bytes

- **Found by** a model that read the code. It was not shown on real nodes.
- **Symptom.** An engine that lacks an epoch kept up to 16,384 messages, of up to 16 MiB each.
- **Fix.** Their definitions and outcomes take at most 16 MiB, or one message. The oldest are lost, which the protocol tolerates.
- **Test.** `ParkedMessagesTest`.
- **Cost.** Those are sent again.
