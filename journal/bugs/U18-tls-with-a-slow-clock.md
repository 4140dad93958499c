# U18: with TLS, a clock that was three years behind isolated a node

- **Found by** a tester (a model), on real nodes.
- **Symptom.** The node reached no peer, and its log said only that it had no proof for its disk.
- **Cause.** The JDK checks certificates by the wall clock, and they started two years before their creation.
- **Fix.** `admin certificates` makes them valid from 1970.
- **What remains.** Authorities and certificates of earlier releases keep their start until they are replaced. A clock beyond a certificate's expiry still refuses
  it, as it must. The log then names the certificate's date and the clock.
- **Test.** `CertificateAuthorityTest`, `CertificateFailuresTest`.
- **Cost.** None.
