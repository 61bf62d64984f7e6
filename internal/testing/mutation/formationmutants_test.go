package mutation

func init() { mutants = append(mutants, formationMutants...) }

// formationMutants each break a rule that keeps a standby promotable at its confirmed cut.
var formationMutants = []mutant{
	{
		name: "O4 a superseded replica keeps leading", test: "TestEvacuatedNodeReturnsDuringSecondOutage",
		original:    `func (m *Machine) MarkSuperseded() { m.hasDiverged = true }`,
		replacement: `func (m *Machine) MarkSuperseded() {}`,
	},
	{
		name: "O4 the reports of a superseded formation count", test: "TestOnlyRecordedFormationMovesCut",
		original:    `return report.FormationTerm < m.state.FindFormation(kv.ShardID(report.Shard)).GetTerm()`,
		replacement: `return false`,
	},
	{
		name: "O4 a shard is re-formed without a record", test: "TestPrimaryLossAmidEvacuations",
		original:    `case s.site.recordsFormations():`,
		replacement: `case false:`,
	},
	{
		name: "O4 a request of an earlier state is recorded", test: "TestFormationRequestEndsWithItsState",
		original:    `request.StateVersion == state.Version && hasCut`,
		replacement: `hasCut`,
	},
	{
		name: "O4 a founder below the cut is recorded", test: "TestOnlyRecordedFormationMovesCut",
		original:    `hasCut := request.Cut >= l.group.machine.Cut ||`,
		replacement: `hasCut := true ||`,
	},
	{
		name: "O4 a promotion succeeds with a stale shard", test: "TestPromotionDoesNotSucceedWithStaleShard",
		original:    "case t.Shards.HasStaleBase:\n\t\t// Another replica",
		replacement: "case false:\n\t\t// Another replica",
	},
	{
		name: "O4 a survey awaits an evacuated node", test: "TestSecondEvacuationDoesNotAwaitFirstNode",
		original:    `|| v.isRuledOutAsHost(node) && v.IsDead(node)`,
		replacement: ``,
	},
	{
		name: "O4 an evacuation starts at version 4", test: "TestEvacuationAwaitsVersion5",
		original:    `if len(lostNodes) > 0 && !state.Allows(version.V5) {`,
		replacement: `if false && !state.Allows(version.V5) {`,
	},
	{
		name: "O4 a lost formation stays recorded", test: "TestRevertedOnlyHostReplacesLostFormation",
		original:    `l.requestFormation(&wire.Formation{Term: l.raft.Term()})`,
		replacement: ``,
	},
	{
		name: "O5 one of two hosts releases an outage log", test: "TestOldReplicaReleasesNoLogDuringEvacuation",
		original:    `if l.site.Shards[l.shard].IsOnlyPossibleHost(l.site.self) {`,
		replacement: `if true {`,
	},
	{
		name: "O5 a removal ignores outage logs", test: "TestRemovalAwaitsOutageLog",
		original:    ` && v.findLeavingOutageLog() == nil`,
		replacement: ``,
	},
	{
		name: "O5 an evacuation installs rows above the cut", test: "TestEvacuationKeepsStalledCut",
		original:    `return i.catchUp.refill.rowsTimestamp <= cut || lacksCut`,
		replacement: `return true || lacksCut`,
	},
	{
		name: "O5 a removal without outage logs installs rows above the cut", test: "TestRemovalWithoutOutageLogsKeepsStalledCut",
		original:    `lacksCut := cut == 0 && `,
		replacement: `lacksCut := `,
	},
	{
		name: "O5 the survivor of two nodes forgets the confirmed cut", test: "TestRemovalFromTwoNodesKeepsStalledCut",
		original:    `(primaryCut != 0 || isStateRecorded) &&`,
		replacement: `(primaryCut != 0 || isStateRecorded) && false &&`,
	},
	{
		name: "H7 the survivor of two nodes ignores that the other has continued alone", test: "TestSurvivorOfTwoNodesRequiresCutOfTheOther",
		original:    `a.link.hasRecordedNoLaterSummary(a.state, a.env.Now())`,
		replacement: `true`,
	},
	{
		name: "O4 a replica that version 4 has evacuated supplies a move", test: "TestReplicaEvacuatedAtVersion4SuppliesNoMove",
		original:    `l.site.isMoving(l.shard) && l.isEvacuated()`,
		replacement: `false`,
	},
	{
		name: "O5 a silent holder counts as lost", test: "TestSilentHolderKeepsStalledCut",
		original:    ` && (rowsTimestamp <= cut || l.hasLostCut())`,
		replacement: ``,
	},
	{
		name: "O5 a damaged log counts as silent", test: "TestLostOutageLogBelowStalledCutIsRefilled",
		original:    `l.outage.damagedLogID = log.Id`,
		replacement: ``,
	},
	{
		name: "O5 an unforced removal ends a cut that its nodes could prove", test: "TestRemovalFromTwoNodesAfterSurvivorRestartKeepsStalledCut",
		original:    `cut != 0 && cut >= a.state.RequiredCut) &&`,
		replacement: `false) &&`,
	},
	{
		name: "O5 an unknown cut counts as none", test: "TestRemovalOfAllControlNodesAfterRestartKeepsCut",
		original:    `isCutUnknown := cut == 0 &&`,
		replacement: `isCutUnknown := false &&`,
	},
	{
		name: "O5 an accepted order outlasts the proof of the cut", test: "TestRemovalFromTwoNodesAtPrimaryLossKeepsCut",
		original:    `hasOrder && a.lifecycle.mustKeepCut && a.wouldRecoveryEndCut()`,
		replacement: `false`,
	},
}
