# `import` accepted some null and repeated fields

**Found by** an independent tester (a model), on suspected bugs.

**Symptom.** The stored values were right, but the manual says that it stops.

**Cause.** `version` was not checked, and a null base64 field counted as absent.

**Fix.** Both are checked like the other fields.

**Tests.** Scenario `import-accepts-null-and-repeated-fields`.
