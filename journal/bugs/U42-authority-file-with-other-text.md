# U42: a `ca.crt` that 0.5.0 loaded stopped a node

- **Found by** a tester (a model), on real nodes. The second fix of U18 had caused it.
- **Symptom.** The node did not start if the file also held a key, or two certificates without a newline between them.
- **Cause.** The new trust manager used the JDK's parser, which is stricter than Netty's.
- **Fix.** It extracts the certificate blocks first. The first version also loaded a block whose lines were commented out, as another tester (a model) showed. A block may now hold only Base64 and white space.
- **Test.** `CertificateAuthorityTest.authorityFileMayHoldOtherText` and `authorityThatIsCommentedOutIsNotLoaded`.
