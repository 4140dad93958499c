# G11: a client's text forged log lines

- **Found by** a tester (a model).
- **Symptom.** A constraint whose constant had a line break and an escape character put both into the node's log. The feed and the shell's JSON printed the control characters from U+007F to U+009F, and its warnings printed all.
- **Cause.** Only some log messages removed such characters, and JSON need not escape those.
- **Fix.** The log's format replaces control characters and indents further lines, for every message and exception. The feed and the shell escape them.
- **Tests.** `LogFormatTest` and `JsonLinesTest`.
