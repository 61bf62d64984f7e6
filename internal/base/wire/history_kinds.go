package wire

func init() {
	register[HistoryMismatch](ToReplica, DataLane)
	register[RollbackFloors](ToAgent, ControlLane)
	register[DivergedExport](ToReplica, BulkLane)
	register[DivergedExportResult](ToReplica, DataLane)
}

// Kind implements Message.
func (*HistoryMismatch) Kind() Kind { return 100 }

// Kind implements Message.
func (*RollbackFloors) Kind() Kind { return 101 }

// Kind implements Message.
func (*DivergedExport) Kind() Kind { return 102 }

// Kind implements Message.
func (*DivergedExportResult) Kind() Kind { return 103 }
