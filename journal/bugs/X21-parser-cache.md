# X21: Refused statements fill the parser's cache

- **Found by:** A tester, which is a model, on release 0.5.0.
- **Symptom:** 1,573 statements of 6 KB with randomly nested type hints exhausted 4 GiB.
- **Cause:** ANTLR keeps a state for each nesting in a static cache without a bound.
- **Fix:** `PredictionCache` replaces itself at about 10 MB, also within the lookahead of one decision.
- **Tests:** `PredictionCacheTest`.
- **Cost:** After a replacement, each kind of statement is parsed slowly once.
