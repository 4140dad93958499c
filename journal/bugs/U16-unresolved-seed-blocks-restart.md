# U16: one unresolved seed prevented a restart

- **Found by** a tester (a model), on real nodes.
- **Symptom.** A member did not start while container DNS lacked the name of a stopped seed.
- **Cause.** A name that did not resolve was a configuration error.
- **Fix.** The node logs such names, starts without them, and looks them up again every 2 s, since an empty node may need them. A malformed host is still an error.
- **Test.** `NodeConfigTest.omitsSeedWhoseNameDoesNotResolve`.
- **Cost.** A mistyped name gives a warning, and no longer stops the start.
