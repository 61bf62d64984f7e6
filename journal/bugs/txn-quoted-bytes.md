# `plimsoll txn` replaced quoted bytes that are not UTF-8, so distinct keys overwrote each other.

- **Found by** an independent tester (a model), on clients: two names in ISO 8859-1 became one row.
- **Cause:** `strconv.Unquote` turns each invalid byte into U+FFFD. The parser also dropped Unicode white space, such as U+00A0, at either end of an unquoted operand.
- **Fix:** both are refused with a message that names the remedy. Passing the bytes through would be wrong for GBK and Shift JIS, where the second byte of a character can equal a backslash.
- **Cost:** such scripts need `\x` escapes or quotes.
- **Tests:** `TestParseNamesStatementAndCause` and `TestParseKeepsExactBytes` in `internal/admin/txnscript`.
