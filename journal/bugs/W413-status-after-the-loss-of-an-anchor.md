# W413: a purchase can have two statuses after the loss of its drop's row

- **Found by** the author of [slices](../slices.md), a model, on paper. It has not been reproduced, and has no test.
- **Symptom.** The anchor's survivor has an outcome, and cannot reach the buyer's replicas before `recover-range`. The unacknowledged request is then `APPLIED` on the drop's row, and `ABORTED` on the buyer's partition. Release 0.7.0 answered "unknown" there.
- **Cause.** A slice has no commands, so the buyer's replicas cannot mark the request ID when they give the transaction up.
- **Open.** A slice could carry the request IDs of its token. That was not tried.
