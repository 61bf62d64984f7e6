package mutation

func init() { mutants = append(mutants, retentionMutants...) }

// retentionMutants each let a row expire or change too early, or hide the reason of a refusal.
var retentionMutants = []mutant{
	{
		name: "expiry does not validate its rows", test: "TestExpiryKeepsRewrittenRows",
		original:    `append(commit.ReadKeys, row.Key), append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE`,
		replacement: `nil, append(commit.Mutations, &pb.Mutation{Kind: pb.Mutation_DELETE`,
	},
	{
		name: "expiry ignores a changed catalog", test: "TestLongerTTLStopsExpiryAtOnce",
		original:    `Key: kv.CatalogKey(p.shard), Version: catalogVersion}}`,
		replacement: `Key: kv.CatalogKey(p.shard), Version: catalogVersion}}[:0]`,
	},
	{
		name: "expiry runs during a restore", test: "TestExpiryWaitsForRestoreButNotForDiskSpace",
		original:    `c.isRestoring = response.Get.Values[1].Found`,
		replacement: `c.isRestoring = false`,
	},
	{
		name: "expiry runs while deletions are recorded", test: "TestForcedFailoverRollsBackExpiryAndImmutableRows",
		original:    `return r.site.GetTombstoneState() != wire.Timeline_RECORDING &&`,
		replacement: `return true &&`,
	},
	{
		name: "an outage shortens an immutable period", test: "TestOutageCountsOnlyTowardsTTLs",
		original:    `h.usesUptime && missing > 0`,
		replacement: `false && missing > 0`,
	},
	{
		name: "a clock step counts as an outage", test: "TestSampleCountsOnlyProvenTime",
		original:    `if r.IsContinuous || r.Last.GetMaxSiteTime() == 0`,
		replacement: `if r.Last.GetMaxSiteTime() == 0`,
	},
	{
		name: "the other site's clocks prove an outage", test: "TestFastClocksOfOtherSiteEndNoPeriod",
		original:    `r.primaryClock.Observe(message.VisibleWallTime, r.env.Now())`,
		replacement: `r.primaryClock.Observe(0, r.env.Now())`,
	},
	{
		name: "a clock step at a leader change counts as an outage", test: "TestStepOfAllClocksAtLeaderChangeEndsNoPeriod",
		original:    `c.primaryClock.Observe(c.last.sample.GetMaxSiteTime(), c.last.time)`,
		replacement: `c.primaryClock.Observe(0, c.last.time)`,
	},
	{
		name: "an unread sample is a horizon", test: "TestNewSampleIsNoHorizon",
		original:    `min(r.GetAge()-period, time.Duration(r.Last.GetAge()))`,
		replacement: `r.GetAge() - period`,
	},
	{
		name: "one clock proves an outage", test: "TestSampleCountsOnlyProvenTime",
		original:    `r.SiteTime.ClockCount < 2 {`,
		replacement: `r.SiteTime.ClockCount < 1 {`,
	},
	{
		name: "derivation ignores an unapplied write", test: "TestOnlyOneConcurrentInsertOfImmutableRowCommits",
		original:    `l.locks.FindWriter(mutation.Key, kv.MaxTimestamp); found {`,
		replacement: `l.locks.FindWriter(mutation.Key, kv.MaxTimestamp); found && false {`,
	},
	{
		name: "an immutable row hides a failed condition", test: "TestOnlyOneConcurrentInsertOfImmutableRowCommits",
		original:    `failure == wire.Failure_FAILURE_OVERFLOW || failure == wire.Failure_FAILURE_IMMUTABLE }`,
		replacement: `failure == wire.Failure_FAILURE_OVERFLOW }`,
	},
}
