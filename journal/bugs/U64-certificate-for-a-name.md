# U64: a node with a certificate for its DNS name could not change its address

- **Found by** a tester (a model).
- **Cause.** Peers compared the certificate only with the IP address, and did not log the failure.
- **Fix.** They also [resolve its names](../certificates.md), and log every failed handshake.
- **Test.** `CertificateAuthorityTest.serverIsVerifiedByName`, and `journal/scripts/move-addresses`.
- **Cost.** One DNS lookup for each new address of a peer.
