# Ordinary input files were refused with an error that named no cause

**Found by** a model that saved the samples again as spreadsheets and editors do.

**Symptom.** `--ids-from` refused a CSV file with a line break in a quoted cell. `txn` and `plimsoll.toml` refused lines that end with a carriage return alone.

**Cause.** Each reader took one line feed for one record.

**Fix.** `--ids-from` joins the lines of a quoted cell, and names a quote that is never closed. An ID on such a cell's second line no longer counts as a row of its own.
The configuration file accepts all three line ends. `txn` splits at carriage returns if its input has no line feed between statements, so that a quoted operand can still contain one.

**Tests.** `cli`: `TestIDFilesAsUsersSaveThem`, `TestAmbiguousIDFileIsRefused` and `TestDataCommands`. `config`: `TestLoadAcceptsFilesSavedOnWindows`.
