# U18: with TLS, a clock that was three years behind isolated a node

- **Found by** a tester (a model), on real nodes.
- **Symptom.** The node reached no peer, and its log said only that it had no proof for its disk.
- **Cause.** The JDK checks certificates by the wall clock, and they started two years before their creation.
- **Fix.** `admin certificates` makes them valid from 1970.
- **Second fix.** A certificate that the wall clock refuses is checked again, with all other checks, by calendar time. A starting node has none yet, and uses its saved cluster time
  if that is later than the wall clock. That date never precedes cluster time, nor [the wall clocks of most zones](G7-one-slow-zone-admits-an-expired-certificate.md).
  This covers a jump in a minority of the zones, and a start with slow clocks and certificates of earlier releases.
- **Still open.** A node that starts with a clock beyond the expiry refuses its peers, and logs both dates. After a reboot, that is impossible to fix: the node sees the same as one that was off for years
  and is offered an expired certificate. Without a reboot, the monotonic clock could tell them apart; that was not tried.
  Running nodes also refuse certificates if the clocks of most zones jump beyond the expiry. They see the same as after the correction of slow clocks, when they must refuse them.
- **Tests.** `CertificateAuthorityTest`, `CertificateFailuresTest`, `CalendarTimeTest.certificateDateIgnoresAWrongWallClock`, whose reboot with a fast clock is expected to fail.
- **Cost.** A refused certificate is validated twice. After a suspension that its kernel does not report, a node accepts certificates that expired during it, until it reaches another zone.

**The monotonic clock does not help.** A hypervisor's pause stops it and shows only in the wall clock ([K19](K19-ttl-refused-after-full-stop.md)). A restart without a reboot, with a clock that has jumped, thus has the same inputs as one after a real
pause of years, when the certificate must be refused. This is an argument; nothing was built.
