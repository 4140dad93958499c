# G10: a node reloaded a certificate that peers and drivers refuse

- **Found by** models that tested 0.7.0.
- **Symptom.** A node loaded the certificate of another node, or one from `--renew --hosts NAME` that had lost its address. New connections to it failed.
- **Cause.** The reload checked the chain and the key, but not the names. `--renew` issued only the names on its command line.
- **Fix.** A certificate that drops a name or an address must pass the peers' check for the node's own address. `--renew` keeps the names of a host that has no `+`.
- **Cost.** A shared certificate whose names do not resolve to the node needs a restart to drop a name.
- **Test.** `SecurityIT.certificateOfAnotherNodeIsNotLoaded` and `renewalKeepsTheOtherNamesOfAHost`.
