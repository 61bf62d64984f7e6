package mutation

func init() { mutants = append(mutants, reuseMutants...) }

// reuseMutants each reuse memory that something still refers to.
var reuseMutants = []mutant{
	{
		name: "reuse: the slot of a failed commit", test: "TestSlotOfAFailedCommitIsNotReused",
		original:    `call.slot != nil && err == nil`,
		replacement: `call.slot != nil`,
	},
	{
		name: "reuse: a finished transaction still awaits its epoch", test: "TestCommitThatEndsBeforeItsEpochLeavesNoReferenceToItsSlot",
		original:    `t.epochLink.unlink()`,
		replacement: ``,
	},
	{
		name: "reuse: a read that its worker may still have", test: "TestReadThatTheGatewayTakesOverIsNotReused",
		original:    `removed = slot.read.Swap(nil)`,
		replacement: `removed = slot.read.Load()`,
	},
	{
		name: "reuse: a Get keeps the decoder's list of keys", test: "TestCallKeepsNoMemoryOfTheDecoder",
		original:    `get.parts[0].keys = slices.Clone(request.Keys)`,
		replacement: `get.parts[0].keys = request.Keys`,
	},
	{
		name: "reuse: the slot of a large value", test: "TestSlotOfAGetIsReusedOnlyIfItsResponseWasCopied",
		original:    `call.slot = nil`,
		replacement: ``,
	},
}
