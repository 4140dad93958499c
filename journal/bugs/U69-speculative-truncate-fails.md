# U69: a speculative TRUNCATE fails without a fault

- **Found by** `simulate --drivers`, in 1 of 2,500 seeds.
- **Symptom.** A Java client marks `TRUNCATE` as idempotent and speculates. The first execution gets "an equal one has overtaken its retry", and the application sees that error.
- **Cause.** Not diagnosed beyond that message of the check for copies of schema changes.
- **Status.** Open. Do not mark `TRUNCATE` as idempotent. Campaigns count it as `RESIDUAL_ERROR`.
