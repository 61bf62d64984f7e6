# `plimsoll txn` dropped an argument's statements after a comment line.

- **Found by** an independent tester (a model), on clients: an `if-absent` below a comment was ignored, and the row was overwritten.
- **Cause:** arguments are not split into lines, and one that started with `#` was skipped whole. So was standard input with carriage returns as line ends.
- **Fix:** text is skipped only if all of its lines are blank or comments. Otherwise it is refused, like any argument with several statements.
- **Cost:** none.
- **Test:** `TestParseNamesStatementAndCause` in `internal/admin/txnscript`.
