# `import` silently dropped a repeated `key_base64` or `value_base64`, and altered invalid UTF-16

**Found by** an independent tester (a model), on operators' tools.

**Symptom.** Of two rows in one object, the first was lost. An unpaired surrogate was stored as U+FFFD.

**Cause.** The two fields were decoded without the check for a repeat. The decoder of `golang.org/x/text` replaces invalid code units, and has no strict mode.

**Fix.** Both fields use `rawField`. A decoder of our own turns invalid UTF-16 into invalid UTF-8, which is refused with its line number. Refusing every U+FFFD would have refused valid files.

**Cost.** None.

**Tests.** `jsonl`: `TestUTF16IsStoredExactlyOrRefused`, and the table of invalid lines.
