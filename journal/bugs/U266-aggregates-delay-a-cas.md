# U266: aggregates delay a CAS on another partition

- **Found by** a tester (a model), on release 0.7.0.
- **Symptom.** In one run on nodes of two cores, aggregates over one large partition delayed a CAS on another partition by 0.9 s.
- **Cause.** Unknown.
- **Fix:** none yet.
- **Test.** None. No script reproduces it either.
