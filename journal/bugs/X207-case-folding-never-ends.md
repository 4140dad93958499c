# X207: a case-insensitive pattern blocked a thread for good

- **Found by** two testers (models).
- **Symptom.** `CHECK REGEXP() = '(?i)[a-z\x{00C0}-\x{FFFF}]+'` never got an answer. After some repetitions nobody could log in.
- **Cause.** RE2/J follows the case variants of a code point until it returns to it. Its tables lack U+1C80 to U+1C88, for which the JDK has variants that never lead back. A test of all code points found no other.
- **Fix.** `RegexpCost` scans the pattern, with the scope of its flags, and such a pattern is `Invalid`. No schema can hold one, because its compilation never finished.
- **Rejected.** Changing RE2/J's table by reflection would hang the replicas of 0.7.0, and depend on a private field.
- **Test.** `RegexpsTest`, which also fails if another JDK changes that set.
