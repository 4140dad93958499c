# U117: a command refused a node's certificate after its name had moved

**Found by** `scripts/move-addresses`, in a node's log.

**Cause.** Only `rondo node` limited the JVM's DNS cache. `rondo bench` and `rondo shell` kept the old address for 30 s, and found that the new one did not belong to the certificate's name.

**Fix.** Every command caches names for 1 s.
