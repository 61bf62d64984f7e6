package mutation

func init() {
	mutants = append(mutants, mutant{
		name: "H7 an emptied standby trusts its first cut", test: "TestStandbyThatHasLostItsCutRequiresItAgain",
		original:    `state.HasRecoveredControlGroup = true membership`,
		replacement: `membership`,
	}, mutant{
		name: "H9 a voter denies an entry whose write is pending", test: "TestReplicaKeepsEntryThatAVoterIsWriting",
		original:    ` || v.hasPendingEntry(committed)`,
		replacement: ``,
	})
}
