# A token file with a byte order mark was refused with a wrong cause

**Found by** an independent tester (a model), on the operator's tools.

**How it showed.** A file that PowerShell had written gave "no endpoint is usable".

**Cause.** The file was only trimmed.

**Fix.** It is decoded like an import, and so is a script of `txn`. Any other content than a token gets an error that names the file.

**Test.** The scenario `token-file-with-bom`.
