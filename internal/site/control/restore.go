package control

import (
	"github.com/jinhai-freight/plimsoll/internal/multiraft"
	"github.com/jinhai-freight/plimsoll/internal/storage/wal"
)

// uncheckedRestoreKey is the log metadata that holds wire.Liveness.HasUncheckedRestore.
const uncheckedRestoreKey = "control/unchecked-restore"

// MarkRestored returns the batch that makes a node distrust log, until its peers and the
// standby have checked it. The batch must be durable before the node starts.
func MarkRestored(log wal.Log) wal.Batch {
	batch := multiraft.MarkRestored(log)
	batch.Metadata = append(batch.Metadata, wal.Metadata{Key: uncheckedRestoreKey, Value: []byte{1}})
	return batch
}

func (a *Agent) loadRestoreMark() {
	isMarked := a.log.GetMetadata(uncheckedRestoreKey) != nil
	a.detector.hasUncheckedRestore, a.detector.liveness.HasUncheckedRestore = isMarked, isMarked
}

// maybeClearRestoreMark lets a restored node serve clients. If all nodes of a primary
// were restored, only the standby knows that they would return outdated rows.
func (a *Agent) maybeClearRestoreMark() {
	isChecked := a.progress.Watermark != 0 && !a.progress.AwaitsHistoryCheck
	if a.detector.hasUncheckedRestore && (isChecked || isStandby(a.state) || a.state.LimitLiftedReason != "") {
		a.detector.hasUncheckedRestore = false
		a.log.Append(wal.Batch{Metadata: []wal.Metadata{{Key: uncheckedRestoreKey}}}, nil)
		a.publishLiveness()
	}
}
