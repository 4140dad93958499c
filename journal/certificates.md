# Addresses and certificates

## Problem

Peers connect to IP addresses, and the JDK compared the certificate with that address. So a node with a certificate for its name could not move (U64). Only date errors were logged, and the node advised
`admin init`. Renewal needed a restart, and no certificate could be revoked (K15).

## Choices

The alternatives were rejected by reasoning.

| Choice | Instead of | Why |
|---|---|---|
| The certificate's names must resolve to the address | a name in the directory | The first reply to a node that has moved precedes its registration. The same check serves the `rondo` command. |
| | no check | A certificate that is only for servers could impersonate a node. |
| Lookups run off the event loops, and successes are cached | a lookup in each handshake | Known peers reconnect while DNS is down. |
| A shared certificate needs no lookup | | A cluster's DNS can be stale for 30 s. |
| Revoked serial numbers are in the cluster state | a CRL file on each node | One command reaches 300 nodes, and those that are down. |
| | fingerprints | Anyone can alter an ECDSA signature, and so the fingerprint. |
| A handler checks each connection after its handshake | only the trust manager | That does not run for resumed sessions or open connections. |
| The CQL port asks for a certificate, and refuses only revoked ones | validating it | Clients with a key store of another authority keep working. |
| New files pass a handshake in memory first | loading them | Files are copied one by one, and the JDK accepts a key of another certificate. |

## Evidence

`journal/scripts/move-addresses` runs three nodes in network namespaces, on three shared CPUs, at 500 operations a second for 120 s. One run each:

| Client | Errors | Wrong answers |
|---|---|---|
| `--rondo-client` | 0 | 0 |
| The stock Java driver with `--request-ids` | 0 | 0 |

In the first run, a node was healthy 7 to 8 s after its start at a new address, and the cluster 10 s after all had moved at once. Its log also showed a client that refused a node's certificate.
The likely cause is the JVM's DNS cache of 30 s. Every `rondo` command now limits it to 1 s (U117).

Not run: the container file, the manifest (no container engine was available), real address translation, a wildcard through reverse DNS, and the replacement of an authority under load.
