# W85: late copies of gocql undid later writes

- **Found by** a tester (a model), on release 0.6.0.
- **Symptom.** With a bound map, another `CQLVersion` or several source addresses, 6 to 11 of 31 items returned to their seller.
- **Cause.** Copies were recognized by their bytes, their address and a guessed name.
- **Fix.** The fingerprint ignores the order of a value's bytes and the address. A nameless or unknown driver gets both kinds of fingerprint. See the [history](../write-histories.md).
- **Test.** The resend scenarios of `gocql:spec` with `version` and `addresses`.
