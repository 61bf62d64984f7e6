package mutation

func init() { mutants = append(mutants, durabilityMutants...) }

// durabilityMutants each let a failover lose a durable commit, or a vote miss a declaration.
var durabilityMutants = []mutant{
	{
		name: "D1 a gateway trusts its own state of the limit", test: "TestWaiverCoversOnlyItsEpochs",
		original:    `case wait.timestamp.Epoch() <= s.epochs.waived:`,
		replacement: `case s.site.WaivesStandbyWait():`,
	},
	{
		name: "D1 a durable commit reports its votes", test: "TestDurableCommitReportsNoVotes",
		original:    ` || g.isDurable(call, t) {`,
		replacement: ` {`,
	},
	{
		name: "D1 a failed condition does not wait", test: "TestFailedConditionWaitsForStandby",
		original:    `t.outcome.commitTimestamp, t.refusalTimestamp)`,
		replacement: `t.outcome.commitTimestamp)`,
	},
	{
		name: "D1 a no vote names only the prefixes of its own keys", test: "TestVoteNamesDurablePrefixesUnlessRequestHasNone",
		original:    `!t.isDurable && t.failure == wire.Failure_FAILURE_NONE`,
		replacement: `!t.isDurable`,
	},
	{
		name: "D1 the error for an immutable row does not wait", test: "TestImmutableRowErrorWaitsForStandby",
		original:    `pb.Error_CONDITION_FAILED || err.GetImmutable()`,
		replacement: `pb.Error_CONDITION_FAILED`,
	},
	{
		name: "D1 a repeated vote names no durable prefix", test: "TestVoteNamesDurablePrefixesUnlessRequestHasNone",
		original:    ` DurablePrefixes: table.catalog.GetDurablePrefixes(),`,
		replacement: ``,
	},
	{
		name: "D1 a read ignores an unconfirmed deletion", test: "TestReadIsMarkedUntilStandbyHasDurableRows",
		original:    `store.HasChangedSince(key, confirmed) || `,
		replacement: ``,
	},
	{
		name: "D1 an unconfirmed row is relayed", test: "TestLeaderRelaysNoUnconfirmedRow",
		original:    `maxRelayedBytes || result.UnconfirmedTimestamp != 0`,
		replacement: `maxRelayedBytes`,
	},
	{
		name: "D2 the limit returns before the barrier", test: "TestLimitReturnsAfterBarrier",
		original:    `case uint64(t.Cut) >= limitReturn.Barrier:`,
		replacement: `default:`,
	},
	{
		name: "C12 a new leader answers without the catalog", test: "TestNewLeaderReadsCatalogBeforeItAnswers",
		original:    `l.loadCatalog(nil)`,
		replacement: `_ = l`,
	},
	{
		name: "C12 a leader keeps its catalog after a change", test: "TestCatalogChangeOrdersOnlyWritesOfItsPrefix",
		original:    `table.readCatalog(nil)`,
		replacement: `_ = table`,
	},
}
