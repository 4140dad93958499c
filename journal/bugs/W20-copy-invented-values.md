# W20: `COPY` merged addresses and invented values

- **Found by** a model that tested real clusters.
- **Symptom.** `::ffff:192.0.2.7` became `192.0.2.7`. A truncated UUID, the date `15-01-27` and the double `5d` were stored.
- **Cause.** The JDK's parsers are lenient.
- **Fix.** `ScalarText` keeps mapped addresses, and refuses those forms, abbreviated or scoped addresses, and numbers that overflow to infinity. JSON refuses a truncated UUID too.
- **Test.** `CellTextTest`.
- **Cost.** A CQL constant did not match an imported mapped address, until [W46](W46-imported-mapped-address.md) changed their text.
