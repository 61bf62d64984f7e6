package mutation

func init() { mutants = append(mutants, outageMutants...) }

// outageMutants each break a rule of the outage logs.
var outageMutants = []mutant{
	{
		name: "O1 the cut counts unsynced batches", test: "TestReturningStandbyNodeReadsOutageLogs",
		original:    `l.unsynced, l.appended = append(l.unsynced, batch), newBatchEnd(batch)`,
		replacement: `l.unsynced, l.appended = append(l.unsynced, batch), newBatchEnd(batch); l.synced = l.appended; l.syncedEnds = append(l.syncedEnds, l.synced)`,
	},
	{
		name: "O1 a holder continues a log below the cut", test: "TestOutageLogOutlastsItsHolder/wiped",
		original:    `if log.synced.timestamp < site.Cut {`,
		replacement: `if false {`,
	},
	{
		name: "O2 a returning replica applies uncompared batches", test: "TestReturningReplicaRollsBackBatchesOfLostHistory",
		original:    `return min(cut, max(kv.Timestamp(logs[0].Start), s.state.GetCheckedTimestamp()))`,
		replacement: `return cut`,
	},
	{
		name: "O2 a node takes a cut without its state", test: "TestReturningReplicaRollsBackBatchesOfLostHistory",
		original:    `|| update.StateVersion <= a.state.Version {`,
		replacement: `|| true {`,
	},
	{
		name: "O2 outage logs are dropped before the replica has the cut", test: "TestReturningDiskMakesStandbyPromotableWithoutPrimary",
		original:    `&& entry.CheckedTimestamp >= cut`,
		replacement: ``,
	},
	{
		name: "O3 an unchecked primary starts an outage log", test: "TestUncheckedPrimaryStartsNoOutageLog",
		original:    `return s.getProgress().GetCut() != 0 && !s.isShippingHeld()`,
		replacement: `return true`,
	},
	{
		name: "P6 an isolated standby node keeps its streams", test: "TestIsolatedStandbyNodeLosesItsStreams",
		original:    `return ack.StateVersion < s.ack.GetStateVersion() &&`,
		replacement: `return false &&`,
	},
}
