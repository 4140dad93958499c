# Resends after a schema change

## Problem

An outcome is stored in the tokens of its request, and those depend on the partition keys of its tables. Release 0.6.0 found them by planning the whole request again under about 64 guessed definitions, with one commit for each token.
If no guess fitted, the resend got a bare `Invalid`, or ran again ([W18](bugs/W18-resend-after-schema-change.md)).

## Options

| Option | Verdict |
|---|---|
| Store each outcome also in a token of its ID | Every write with an ID would span two ranges, and lose its single round trip. |
| Search all ranges | Outcomes are not indexed by ID, so that is a full scan. |
| Refuse IDs from before a change of the key | An ID may be 24 hours ahead, so the table would refuse all IDs for a day. |
| Keep every definition | Temporary tables would fill the schema. |
| **Keep every partition key** | Chosen. A key takes about 60 bytes. |

## Design

1. `KeyHistory` keeps whole definitions up to 192 KiB, and the partition key of each one that it evicts. A key goes only after 48 hours, when every ID that ran under it is past retention. An ID that old then never runs on a table that was redefined.
2. `OutcomeLocator` compiles only the request ID and the key of one partition, under each key that the table has had. The rest of the request need not be valid.
3. `OutcomeLookup` reads the outcome from those tokens. That is a read, where 0.6.0 needed a commit.
4. If a recorded definition plans the request and gives the stored fingerprint, the resend gets its result. Otherwise it gets `Invalid` with the status. `WriteTimeout` was rejected, because the Java driver discards its message.

A valid write takes steps 2 and 3 only for a day after its table got another key. The reconstruction of definitions from single columns is deleted.

## Limits

- A `PREPARE` has no request ID, so its error cannot have a status. The request is then never sent. A node accepts the `PREPARE` of an invalid write under a recorded definition if an `EXECUTE` waits for it, or if gocql sends it with `USING REQUEST_ID`.
- gocql sends the same `PREPARE` before a resend and before a new write, and never forgets the types of the response unless an `EXECUTE` fails. The resend needs the former types, and the new write needs a refusal, or it cannot encode its values once the column returns with another type. No response serves both.
- Above 4 MiB of keys, about 65,000 differently named tables in 48 hours, `CREATE TABLE` is refused.

## Review

Another model read the argument for the first two limits, and ran nothing for it. It holds for a server with unchanged drivers: the two `PREPARE` frames are equal, and need opposite responses.
It does not show that no fix exists in a client. A plug-in knows that it has sent an earlier attempt, so it can report an unknown outcome and query the status.
The second limit is also a choice: refusing that `PREPARE` would remove the stale types, and extend the first limit to those resends.
