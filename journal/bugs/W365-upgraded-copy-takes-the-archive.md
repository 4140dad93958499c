# W365: an upgraded copy of a 0.7.0 cluster wrote into the original's archive

- **Found by** a tester (a model), on unchanged nodes of the development version of 0.8.0.
- **Symptom.** An upgrade was rehearsed on cold copies of the disks. A restore of the original, which still ran 0.7.0, then had 60 of its 100 rows, and 37 of the copy's.
- **Cause.** The fix of W300 admitted every cluster while the object `owner` was missing, and 0.7.0 writes none.
- **Fix.** Without that object, the addresses come from the latest cluster state in the archive itself.
- **Cost.** The first node that is upgraded lists the archive once. A copy lists it every few seconds until its archive is stopped.
- **Test.** `ArchiveLogIT.clusterAtOtherAddressesWritesTheArchiveOnlyOnRequest`.
