# U373: the replica set of a lost node has many times its p99

- **Found by** the [runs on separate machines](../time-after-the-redesign.md). It has no test.
- **Symptom.** On 36 machines, the CAS p99 of that set was three to four times its usual one while the node was down, and up to eight times at its return. On 300, beside a drop, it was 1.1 s. No other requests failed than at the loss.
- **Cause.** Not traced. [Three quiet nodes](../tail.md) stay within about twice, and reach 3.6 and 5.7 times at twice the rate for each core.
