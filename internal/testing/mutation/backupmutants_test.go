package mutation

func init() { mutants = append(mutants, backupMutants...) }

// backupMutants each break a rule of backups, imports or the removal of deleted rows.
var backupMutants = []mutant{
	{
		name: "a purge keeps a table that other partitions list", test: "TestPurgeRemovesDeletedAndOverwrittenValues",
		original:    `purge.staleFiles = stale`,
		replacement: `purge.staleFiles = stale[:0]`,
	},
	{
		name: "a delete at low space may exceed the credit", test: "TestDeletesAtLowSpaceStayWithinAShareOfIt",
		original:    `credit.isExhausted() || byteCount > credit.spareBytes`,
		replacement: `credit.isExhausted()`,
	},
	{
		name: "a seed's tables keep their versions", test: "TestSeedImageLosesItsVersionsAndSystemKeys",
		original:    `info.IsSeed || w.isSeed`,
		replacement: `w.isSeed`,
	},
	{
		name: "an object's key does not depend on its name", test: "TestChangedCiphertextIsDamage",
		original:    `"plimsoll object "+name`,
		replacement: `"plimsoll object "+name[:0]`,
	},
	{
		name: "an import keeps the record before a failed read", test: "TestTruncatedArchiveYieldsNoPartialRow",
		original:    `!hasRecord || r.scanner.Err() != nil`,
		replacement: `!hasRecord`,
	},
}
