# Exactly-once plug-ins for four drivers

## Problem

No node can recognize every copy of a write that has no request ID. The recipes for Python and Node.js gave an ID only to calls that were rewritten for them, so Spring Data and the
mappers got none. The goal was one line for each driver, after which no valid program fails.

## What the node decides

A plug-in cannot know whether a statement has an ID of its own, generates its partition key or only reads, nor the token of an unprepared statement. The options were:

| Option | Beside a node of 0.6.0 |
|---|---|
| A new payload key that means "use this ID if it applies" | The node ignores the key, so a resend applies twice. |
| `request-id` with another length | Every write is refused. |
| **`request-id` as before, and a new key `request-mode`** | The write applies once. The cases that need the mode are refused without an effect. |

The plan was to send the ID with every request, and to classify no text. That failed: a plug-in must not resend DDL or call a failed read an unknown outcome, and after a timeout there is no node to ask.
So each plug-in reads the first keyword, which also makes reads free.

A generated partition key would send each copy to another token. Running such a write without its ID would have left it unprotected, so the node derives the key from the ID.
Only calls in partition keys are derived, because an ID has only milliseconds, and `now()` in a clustering column should keep its order.

The node reports the transaction ID in an error message. Rows would be decoded by the columns of the prepared statement, and gocql gives no access to the warnings of a batch. Computing the token in the client works only for
prepared statements, and a wrong token would give the wrong status `ABORTED`.

## The hooks

- **Java** wraps the session. A `RequestIdGenerator` in `reference.conf` would need no line at all, but can neither resend nor replace an exception.
- **Python** turns the driver's future into a subclass, so the first attempt needs no second future. The driver's own retries after a closed connection are counted, because a refusal of such a retry says nothing about the first copy.
- **Node.js** wraps two private methods, through which promises, callbacks, streams and the Mapper all pass. The Python and Node.js packages therefore pin their driver's minor version.
- **gocql** has no hook, so its session and query are wrapped.

A plug-in does not query the status by itself after a timeout: that would abort a write that may be about to succeed, and would fail in the same outages as the resends.
Acknowledging outcomes, so that nodes need not keep them, can use another payload key and the random bits of the ID.

## Evidence

`driver-tests/run scenarios` runs the four drivers through a proxy that delays, loses and restamps frames. With the plug-ins, no scenario may show an error or a lost write.

| Drivers | Correct | Accepted residues | Failed |
|---|---|---|---|
| Stock | 345 | 36 | 0 |
| With the plug-ins | 413 | 0 | 0 |

The [costs](figures-of-0.5.0.md#plug-ins) were measured. A node also parses each unprepared write with literals again if it has an ID, because its fingerprint is that of the literal text. That cost was not measured.
