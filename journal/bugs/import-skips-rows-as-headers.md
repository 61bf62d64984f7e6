# `import` skipped rows that resembled a header or a title

**Found by** an independent tester (a model), with exports of PostgreSQL 15.

**Symptom.** A table of labels had the columns `name` and `label`, and a row with those two words. The import succeeded without that row, even with `--columns`.
Exported without a header and imported without `--columns`, that row became the header, and the rows above it were skipped as a title.

**Cause.** The rules for concatenated files and for titles applied to every input, and reported nothing.

**Fix.** With `--columns`, only the first record can be a header. Each skipped repeat of the header is counted in a message. The line directly above the header is refused if it has the header's field count and most of its fields are filled.
Refusing a repeated header was rejected, because concatenated exports are far more common than such a row.

**Tests.** `rowinput`: `TestRecordWithColumnNamesIsImportedOrReported` and `TestInvalidInputNamesItsLineAndCause`.
