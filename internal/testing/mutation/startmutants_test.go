package mutation

func init() { mutants = append(mutants, startMutants...) }

// startMutants each let a started node trust its disk, or a lag, without evidence.
var startMutants = []mutant{
	{
		name: "P10 start: any approval breaks a tie", test: "TestCleanStopBreaksTieForOneStart",
		original:    `t.votes[observers.tieBreaker] == approval`,
		replacement: `counts[approval] > 0`,
	},
	{
		name: "P10 start: the named observer need not register", test: "TestNamedObserverRegistersStartInGrownSite",
		original:    `observers.tieBreaker != 0 && t.isSilent(observers.tieBreaker)`,
		replacement: `false`,
	},
	{
		name: "P10 start: an unvouched node contacts any node", test: "TestSiteBehindCutLinkResolvesAndServesNobody",
		original:    `(node == g.config.Self || slices.Contains(*peers, node))`,
		replacement: `true`,
	},
	{
		name: "P10 start: an unvouched node serves clients", test: "TestSiteBehindCutLinkResolvesAndServesNobody",
		original:    `status.IsUnvouched, status.HasOriginalDisk = a.isHeld(),`,
		replacement: `status.IsUnvouched, status.HasOriginalDisk = false,`,
	},
	{
		name: "P10 start: an empty observer learns an unvouched stamp", test: "TestUnvouchedNodeContactsOnlyWaitingPeers",
		original:    `(isKnown || !request.IsUnvouched)`,
		replacement: `true`,
	},
	{
		name: "P10 start: unvouched writes are not reported", test: "TestRevertOfUnvouchedWritesIsNoticed",
		original:    `g.maybeSendUnvouchedStamp() return`,
		replacement: `return`,
	},
	{
		name: "P10 start: an incomplete site runs unvouched", test: "TestIncompleteSiteDoesNotRunUnvouched",
		original:    `len(g.listWaitingPeers()) < len(g.listPossiblePeers())`,
		replacement: `false`,
	},
	{
		name: "P10 start: every initialized disk is an original one", test: "TestReinitializedMajorityElectsNoLaggingReplica",
		original:    `slices.Contains(state.FoundingProcessIds, n.settings.ProcessId)`,
		replacement: `!slices.Contains(state.FoundingProcessIds, 0)`,
	},
	{
		name: "P6 start: a peer's lag excludes its delay", test: "TestPeerLagIncludesItsDelay",
		original:    `time.Duration(report.Query.SendTimeNs) - lag`,
		replacement: `a.env.Now() - lag`,
	},
	{
		name: "H11 start: late voters renew the history lease", test: "TestHistoryLeaseNeedsTimelyMajority",
		original:    `case !v.hasTimelyMajority():`,
		replacement: `case false:`,
	},
}
