# W83: an import shifted the values of a row with too many fields

- **Found by** a tester (a model). Release 0.5.0 has it too.
- **Symptom.** `2,1,200,` under `player,coins,gems` stored 1 coin and 200 gems.
- **Cause.** Empty surplus fields were ignored, since spreadsheets pad rows.
- **Fix.** A row may be padded only as its header is. Accepting equal padding of all rows was rejected, since all of them may be shifted.
- **Test.** `ShellIT.badFileImportsNothing`.
- **Cost.** A file with trailing delimiters, and no header that has them, is refused with a message that names them.
